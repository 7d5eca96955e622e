package docs_test

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	fencedBlock = regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$")
	codeSpan    = regexp.MustCompile("`[^`\n]+`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

// allFiles returns the path of every file of the project.
func allFiles(t *testing.T) (paths []string) {
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case !entry.IsDir():
			paths = append(paths, path)
		case slices.Contains([]string{".git", "node_modules", "vendor", "bin", "dist"}, entry.Name()):
			return fs.SkipDir
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

// allPages returns the text of every Markdown file of the project, by its path.
func allPages(t *testing.T) map[string]string {
	pages := map[string]string{}
	for _, path := range allFiles(t) {
		if filepath.Ext(path) == ".md" {
			pages[path] = textOf(t, path)
		}
	}
	return pages
}

func textOf(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func prose(page string) string { return fencedBlock.ReplaceAllString(page, "") }

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	pages := allPages(t)
	for path, page := range pages {
		for _, match := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(page), ""), -1) {
			if strings.Contains(match[1], "://") {
				continue
			}
			file, anchor, _ := strings.Cut(match[1], "#")
			target := path
			if file != "" {
				target = filepath.Join(filepath.Dir(path), file)
			}
			leadsThere := func(title []string) bool {
				return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-") == anchor
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which is missing", path, match[1])
			} else if anchor != "" && !slices.ContainsFunc(heading.FindAllStringSubmatch(prose(pages[target]), -1), leadsThere) {
				t.Errorf("%s links to %s, which has no such heading", path, match[1])
			}
		}
	}
}

// snippetFrame has what the Go blocks take for granted.
const snippetFrame = `package snippet
import ("context"; "crypto/tls"; "errors"; "fmt"; "time"; "github.com/weirlog/weir/api"; "github.com/weirlog/weir/client"; "github.com/weirlog/weir/client/grpctransport"; "github.com/weirlog/weir/outbox")
var (ctx context.Context; tlsConfig *tls.Config; urls []string; token string; payload []byte)
var (weir *client.Client; id api.ID; logID api.LogID; err error; saved struct{Position uint64}; apply func(api.Record))
var (gateway *client.Gateway; transfer *client.Entry; order struct{Reference string; Created time.Time})
var books struct{Cursor api.Cursor; undoAfter func(api.Cursor) error; apply func([]api.Record, api.Cursor)}
func _() error {
%s
return nil }`

func TestTheGoBlocksCompile(t *testing.T) {
	files := token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) {
		archive, err := exec.Command("go", "list", "-export", "-f", "{{.Export}}", path).Output()
		if err != nil {
			return nil, err
		}
		return os.Open(strings.TrimSpace(string(archive)))
	})}
	checked := 0
	for path, page := range allPages(t) {
		for _, block := range fencedBlock.FindAllStringSubmatch(page, -1) {
			if block[1] != "go" {
				continue
			}
			checked++
			config.Error = func(err error) {
				if !strings.Contains(err.Error(), "and not used") { // a block leaves that to its reader
					t.Errorf("%v, in\n%s", err, block[2])
				}
			}
			file, err := parser.ParseFile(files, path, fmt.Sprintf(snippetFrame, block[2]), 0)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = config.Check("snippet", files, []*ast.File{file}, nil) // config.Error has heard every error
		}
	}
	if checked == 0 {
		t.Error("found no Go block")
	}
}

// A command in prose or in a block that is not run must at least exist, with its flags.
func TestEveryCommandNamedExists(t *testing.T) {
	mention := regexp.MustCompile("(?m)(?:^|`|\\$\\(|\\| |cmd/)weir((?: [a-z][a-z-]*)+)( [^`|#\n]*|`|$)")
	flag := regexp.MustCompile(` --[a-z-]+`)
	term, helps := newTerminal(t), map[string]string{}
	for path, page := range allPages(t) {
		if strings.HasPrefix(path, "../journal/") || path == "../CHANGELOG.md" { // which also tell of what is gone
			continue
		}
		for _, match := range mention.FindAllStringSubmatch(page, -1) {
			words := match[1]
			if _, known := helps[words]; !known {
				help, err := term.command(term.weir, append(strings.Fields(words), "--help")...).CombinedOutput()
				if err != nil {
					t.Errorf("%s has `weir%s`: %s", path, words, help)
				}
				helps[words] = string(help)
			}
			if strings.Contains(helps[words], "[command] --help") && !strings.Contains(helps[words], "weir"+words+" [command]") {
				t.Errorf("%s has `weir%s`, which is no command", path, words)
			}
			for _, name := range flag.FindAllString(match[2], -1) {
				if !regexp.MustCompile(name + `\s`).MatchString(helps[words]) {
					t.Errorf("%s gives `weir%s` the flag%s, which it lacks", path, words, name)
				}
			}
		}
	}
}

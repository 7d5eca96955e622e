// Package docs_test runs the commands in the manual.
//
// A fenced sh block is run if the line above it is "<!-- test -->". A text block
// straight after it is the output to expect, in which "..." stands for anything.
// Each page gets an empty folder. A line that is `weir dev` starts a cluster there
// on free ports, which then stand in for the default ones.
package docs_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/operator/layout"
)

func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }

var (
	markedBlock  = regexp.MustCompile("(?s)<!-- test -->\n```sh\n(.*?)```\n(?:\n?```text\n(.*?)```)?")
	fromSource   = strings.NewReplacer("go run ./cmd/weir ", "weir ", "./weir ", "weir ")
	devLine      = regexp.MustCompile(`(?m)^weir dev( --edge)? *(&? *#.*|&)?$`)
	validatorRow = regexp.MustCompile(`http://(\S+) .* pid (\d+)`)
)

type block struct{ script, output string }

func blocksOf(t *testing.T, page string) (blocks []block) {
	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range markedBlock.FindAllStringSubmatch(string(text), -1) {
		blocks = append(blocks, block{fromSource.Replace(match[1]), match[2]})
	}
	if marks := bytes.Count(text, []byte("<!-- test -->")); marks != len(blocks) {
		t.Fatalf("%s has %d marks, but only %d stand right above an sh block", page, marks, len(blocks))
	}
	return blocks
}

func TestTheMarkedCommandsWork(t *testing.T) {
	for _, pattern := range []string{"../*.md", "*.md"} {
		pages, err := filepath.Glob(pattern)
		if err != nil {
			t.Fatal(err)
		}
		for _, page := range pages {
			if blocks := blocksOf(t, page); len(blocks) > 0 {
				t.Run(filepath.Base(page), func(t *testing.T) { newTerminal(t).run(blocks...) })
			}
		}
	}
}

func TestTheFirstWriteSurvivesKillingAllNine(t *testing.T) {
	blocks := blocksOf(t, "getting-started.md")
	i := slices.IndexFunc(blocks, func(b block) bool { return strings.HasPrefix(b.script, "weir read --endpoint") })
	if i < 0 || !strings.Contains(blocks[i].output, "hello") {
		t.Fatal("the page no longer reads its first write back")
	}
	term := newTerminal(t)
	term.port = lastingPorts(t)
	term.run(blocks[:i+1]...)
	if len(term.validators) != 9 {
		t.Fatalf("weir dev listed %d validators", len(term.validators))
	}
	for _, pid := range term.validators {
		if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
	if term.dev.Wait() == nil {
		t.Error("weir dev did not report that its validators had died")
	}
	term.startDev()
	term.run(blocks[i])
}

// lastingPorts returns the first port for nine validators. Between two runs of weir dev nothing reserves them, so they
// lie below those that other tests and drills pick. The tenth keeps other copies of this test away.
func lastingPorts(t *testing.T) int {
	var tenth ports.Set
	t.Cleanup(tenth.Release)
	for first := ports.Unpicked; first < ports.Unpicked+100; first += 10 {
		if _, err := tenth.Reserve(first + 9); err == nil {
			return first
		}
	}
	t.Fatal("ten copies of this test are running already")
	return 0
}

// terminal is a reader at a prompt, in one folder.
type terminal struct {
	t          *testing.T
	dir, weir  string
	dev        *exec.Cmd
	port       int   // for weir dev; zero is any
	validators []int // process IDs
	addresses  *strings.Replacer
}

func newTerminal(t *testing.T) *terminal {
	return &terminal{t: t, dir: t.TempDir(), weir: clustertest.Binary(t), addresses: strings.NewReplacer()}
}

func (term *terminal) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Dir = term.dir
	cmd.Env = []string{"HOME=" + term.dir, "GORACE=atexit_sleep_ms=0", "PATH=" + filepath.Dir(term.weir) + ":" + os.Getenv("PATH")}
	return cmd
}

func (term *terminal) run(blocks ...block) {
	for _, b := range blocks {
		if line := devLine.FindStringSubmatch(b.script); line != nil {
			term.startDev(strings.Fields(line[1])...)
		}
		script := devLine.ReplaceAllString(b.script, "")
		// Whatever listens on a default port is not this test's cluster.
		if script = term.addresses.Replace(script); strings.Contains(script, "127.0.0.1:7") {
			term.t.Fatalf("this names a port that `weir dev` has not listed:\n%s", script)
		}
		var stderr bytes.Buffer
		cmd := term.command("bash", "-euo", "pipefail", "-c", script)
		cmd.Stderr = &stderr
		output, err := cmd.Output()
		pattern := strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(b.output)), `\.\.\.`, ".*")
		if err != nil || b.output != "" && !regexp.MustCompile(`(?s)^`+pattern+`\s*$`).Match(output) {
			term.t.Fatalf("%s\nended with %v, and printed\n%s%s\nwhere the page has\n%s", script, err, output, &stderr, b.output)
		}
	}
}

func (term *terminal) startDev(flags ...string) {
	dev := term.command(term.weir, append([]string{"dev", "--port", strconv.Itoa(term.port)}, flags...)...)
	output, err := dev.StdoutPipe()
	if err == nil {
		dev.Stderr = dev.Stdout
		err = dev.Start()
	}
	if err != nil {
		term.t.Fatal(err)
	}
	term.dev, term.validators = dev, nil
	term.t.Cleanup(func() {
		if dev.Process.Signal(os.Interrupt) == nil {
			if err := dev.Wait(); err != nil {
				term.t.Errorf("weir dev did not stop cleanly: %v", err)
			}
		}
	})

	var printed strings.Builder
	var pairs []string
	for lines := bufio.NewScanner(io.TeeReader(output, &printed)); !strings.Contains(lines.Text(), "Ctrl-C"); {
		if !lines.Scan() {
			term.t.Fatalf("weir dev ended early:\n%s", &printed)
		}
		if row := validatorRow.FindStringSubmatch(lines.Text()); row != nil && strings.Contains(lines.Text(), " edge ") {
			pairs = append(pairs, fmt.Sprint("127.0.0.1:", layout.DefaultPort-1), row[1])
		} else if row != nil {
			pairs = append(pairs, fmt.Sprint("127.0.0.1:", layout.DefaultPort+len(term.validators)), row[1])
			pid, _ := strconv.Atoi(row[2])
			term.validators = append(term.validators, pid)
		}
	}
	term.addresses = strings.NewReplacer(pairs...)
}

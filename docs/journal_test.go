package docs_test

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const needsNoTest = "## Why it needs no test"

var (
	// A report names a Go test or a script in backticks, and a case of any other suite in quotes.
	namedCheck = regexp.MustCompile("`(?:Test|Fuzz|Benchmark)\\w+|`test/known/\\w+/[^`\\s]+\\.py")
	excused    = regexp.MustCompile(`(?m)^` + needsNoTest + `\n\n[^#\s]`)

	goTest = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w+)\(`)
	// caseTitles finds the cases of the other suites, by their files.
	caseTitles = map[string]*regexp.Regexp{
		"clients/conformance/*_test.go":     regexp.MustCompile(`\{name: "([^"]+)"`),
		"clients/typescript/test/*.test.ts": regexp.MustCompile(`\btest\("([^"]+)"`),
		"deploy/alerts_test.yaml":           regexp.MustCompile(`(?m)^  - name: (.+)$`),
	}
)

// allChecks returns the names of the Go tests and the scripts, and the titles of the other cases.
func allChecks(t *testing.T) (names map[string]bool, titles []string) {
	names = map[string]bool{}
	find := func(pattern *regexp.Regexp, path string) (found []string) {
		for _, match := range pattern.FindAllStringSubmatch(textOf(t, path), -1) {
			found = append(found, match[1])
		}
		return found
	}
	for _, path := range allFiles(t) {
		inProject := strings.TrimPrefix(path, "../")
		if strings.HasSuffix(path, "_test.go") {
			for _, name := range find(goTest, path) {
				names[name] = true
			}
		} else if filepath.Ext(path) == ".py" {
			names[inProject] = true
		}
		for files, title := range caseTitles {
			if matches, _ := filepath.Match(files, inProject); matches {
				titles = append(titles, find(title, path)...)
			}
		}
	}
	return names, titles
}

// A bug can come back unseen once its test is gone. Whoever deletes or renames that test must say what guards against it now.
func TestEveryBugInTheJournalNamesATestThatExists(t *testing.T) {
	names, titles := allChecks(t)
	reports := 0
	for path, page := range allPages(t) {
		if filepath.Dir(path) != "../journal/bugs" || path == bugIndex {
			continue
		}
		reports++
		if names["test/known/fixed/"+strings.TrimSuffix(filepath.Base(path), ".md")+".py"] { // a fixed bug's script has its report's name
			continue
		}
		exists := func(mention string) bool { return names[mention[1:]] }
		quoted := func(title string) bool { return strings.Contains(page, `"`+title+`"`) }
		if !slices.ContainsFunc(namedCheck.FindAllString(page, -1), exists) && !slices.ContainsFunc(titles, quoted) && !excused.MatchString(page) {
			t.Errorf("%s names no test, case or script that exists; name one, or give the reason under %q", path, needsNoTest)
		}
	}
	if reports == 0 {
		t.Error("found no report")
	}
}

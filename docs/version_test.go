package docs_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/weirlog/weir/internal/server"
)

func TestEverythingNamesTheSameRelease(t *testing.T) {
	for path, pattern := range map[string]string{
		"../CHANGELOG.md":                         `\n## ([\d.]+)`,
		"../clients/typescript/package.json":      `"version": "(.*)"`,
		"../clients/typescript/package-lock.json": `"version": "(.*)"`,
		"../clients/typescript/README.md":         `weirlog-client-(.*)\.tgz`,
	} {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if first := regexp.MustCompile(pattern).FindSubmatch(text); first == nil || string(first[1]) != server.Release {
			t.Errorf("%s has %q, and the program is release %s", path, first, server.Release)
		}
	}
}

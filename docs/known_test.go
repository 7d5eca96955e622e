package docs_test

import (
	"path/filepath"
	"strings"
	"testing"
)

// A line whose script is gone shows as a broken link.
func TestTheManualNamesEveryOpenBug(t *testing.T) {
	scripts, err := filepath.Glob("../test/known/bugs/*.py")
	if err != nil {
		t.Fatal(err)
	}
	listed := textOf(t, "known-issues.md")
	for _, script := range scripts {
		if !strings.Contains(listed, "("+script+")") {
			t.Errorf("the known issues do not link to %s", script)
		}
	}
}

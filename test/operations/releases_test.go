//go:build extras

package operations

import (
	"os/exec"
	"strings"
	"testing"
)

// A release is named by its commit.
type release string

const (
	release020  release = "62ed64f"
	release030  release = "3f5b9a9"
	release040  release = "c25eb83"
	release050  release = "cb79c469"
	lastRelease release = "744a7fa4"
)

// build returns the release's program. It needs the repository's history.
func (r release) build(t *testing.T) string {
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", string(r)).Run() != nil {
		t.Skipf("this copy of the source lacks commit %s", r)
	}
	cmd := exec.CommandContext(t.Context(), "../../scripts/weir-at", string(r))
	cmd.Stderr = t.Output()
	path, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(path))
}

//go:build extras

package operations

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// A release is named by its commit.
type release string

const (
	release020 release = "62ed64f"
	release030 release = "3f5b9a9"
	release040 release = "c25eb83"
)

// build returns the release's program. It needs the repository's history.
func (r release) build(t *testing.T) string { return r.buildAfter(t, "true") }

// buildAfter first runs a command among the release's sources.
func (r release) buildAfter(t *testing.T, edit ...string) string {
	dir := t.TempDir()
	run := func(in string, command ...string) error {
		cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
		cmd.Dir, cmd.Stderr = in, t.Output()
		return cmd.Run()
	}
	if run(".", "git", "cat-file", "-e", string(r)) != nil {
		t.Skipf("this copy of the source lacks commit %s", r)
	}
	for _, err := range []error{
		run("../..", "git", "archive", "-o", filepath.Join(dir, "source.tar"), string(r)),
		run(dir, "tar", "xf", "source.tar"),
		run(dir, edit...),
		run(dir, "go", "build", "-trimpath", "-buildvcs=false", "-o", "old-weir", "./cmd/weir"),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, "old-weir")
}

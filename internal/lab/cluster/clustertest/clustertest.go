// Package clustertest gives tests the weir program and clusters of it.
// A package that uses it needs
//
//	func TestMain(m *testing.M) { os.Exit(clustertest.Main(m)) }
package clustertest

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
)

const (
	module  = "github.com/weirlog/weir"
	program = module + "/cmd/weir"
)

// buildDir holds the program while Main runs.
var buildDir string

// Main runs the tests and then removes the program.
func Main(m *testing.M) int {
	var err error
	if buildDir, err = os.MkdirTemp("", "weir-build-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(buildDir)
	hideCloudCredentials()
	return m.Run()
}

// hideCloudCredentials keeps the programs that tests start away from the machine's own buckets.
func hideCloudCredentials() {
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			os.Unsetenv(name)
		}
	}
	os.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
}

var build = sync.OnceValues(func() (string, error) {
	if built := os.Getenv("WEIR_TEST_PROGRAM"); built != "" {
		return built, nil
	}
	// The test may be in a module of its own, which lacks the program's libraries.
	listed, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return "", fmt.Errorf("find %s: %w", module, err)
	}
	root, path := strings.TrimSuffix(string(listed), "\n"), filepath.Join(buildDir, "weir")
	args := []string{"build", "-C", root, "-buildvcs=false", "-o", path}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		args = append(args, "-race")
	}
	if output, err := exec.Command("go", append(args, program)...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build weir: %w\n%s", err, output)
	}
	return path, noteSources(root)
})

// noteSources lists the program's source folders. The go command watches what a
// test opens, so it will not reuse a cached result once one of them has changed.
func noteSources(root string) error {
	dirs, err := exec.Command("go", "list", "-C", root, "-deps", "-buildvcs=false", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", program).Output()
	for dir := range strings.Lines(string(dirs)) {
		_, readErr := os.ReadDir(strings.TrimSuffix(dir, "\n"))
		err = cmp.Or(err, readErr)
	}
	return err
}

// Binary returns the path of the weir program. The first call builds it, with
// the race detector if the test has it, unless $WEIR_TEST_PROGRAM names one.
func Binary(t testing.TB) string {
	t.Helper()
	if buildDir == "" {
		t.Fatal("TestMain must call clustertest.Main")
	}
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start runs a cluster, of three validators by default, until the test ends.
// The test fails if one crashes, and a failed test shows the end of each log.
func Start(t testing.TB, o cluster.Options) *cluster.Cluster {
	t.Helper()
	return StartProgram(t, Binary(t), o)
}

// StartProgram is Start with another build of the program.
func StartProgram(t testing.TB, path string, o cluster.Options) *cluster.Cluster {
	t.Helper()
	o.Binary, o.Dir, o.Validators = path, cmp.Or(o.Dir, t.TempDir()), cmp.Or(o.Validators, 3)
	t.Cleanup(func() {
		if t.Failed() {
			showLogs(t, o.Dir)
		}
	})
	c, err := cluster.Start(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cmp.Or(c.Close(), c.Err()); err != nil {
			t.Error(err)
		}
	})
	return c
}

func showLogs(t testing.TB, dir string) {
	const shownLines = 30
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "*.log"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		lines := strings.Split(string(text), "\n")
		t.Logf("%s ends:\n%s", path, strings.Join(lines[max(len(lines)-shownLines, 0):], "\n"))
	}
}

// Kill ends a program that a test has started, and fails the test if the program
// had stopped by itself. It does nothing for nil.
func Kill(t testing.TB, running *exec.Cmd) {
	t.Helper()
	if running == nil {
		return
	}
	if err := errors.Join(running.Process.Kill(), running.Wait()); running.ProcessState.Exited() {
		t.Errorf("%s stopped by itself: %v", running, err)
	}
}

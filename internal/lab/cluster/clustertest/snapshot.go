package clustertest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Snapshot acts as one of a stopped validator's disk. Its links keep the files' birth times.
func Snapshot(t testing.TB, dir string) (rollBack func()) {
	kept, contents := t.TempDir(), map[string][]byte{}
	list := func() []os.DirEntry {
		files, err := os.ReadDir(dir)
		must(t, err)
		return files
	}
	for _, file := range list() {
		name := file.Name()
		data, err := os.ReadFile(filepath.Join(dir, name))
		must(t, err)
		contents[name] = data
		must(t, os.Link(filepath.Join(dir, name), filepath.Join(kept, name)))
	}
	return func() {
		for _, file := range list() {
			must(t, os.Remove(filepath.Join(dir, file.Name())))
		}
		for name, data := range contents {
			must(t, os.Link(filepath.Join(kept, name), filepath.Join(dir, name)))
			must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		}
	}
}

// Fork makes the rollback that cannot be detected, in a cluster of three. It calls commit twice, to
// write through the first validator. The second alone then holds the first writes, and the others the rest.
func Fork(t testing.TB, c *cluster.Cluster, commit func()) {
	ctx := t.Context()
	must(t, c.Kill(2))
	must(t, c.Kill(1))
	must(t, c.Stop(ctx, 0))
	rollBack := Snapshot(t, c.DataDir(0))
	// Each side holds one election from the same term, so only a leap tells their logs apart.
	must(t, c.Restart(0, 1))
	must(t, c.WaitReady(ctx, 0, 1))
	commit()
	must(t, c.Stop(ctx, 1, 0))
	rollBack()
	must(t, c.Restart(0, 2))
	must(t, c.WaitReady(ctx, 0, 2))
	commit()
	must(t, c.Restart(1))
}

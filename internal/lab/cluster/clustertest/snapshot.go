package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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

// Fork rolls back one voter of three, and goes on without the one that could prove that. It calls commit twice, to
// write through the first validator. The second alone then holds the first writes, and the others the rest.
func Fork(t testing.TB, c *cluster.Cluster, commit func()) {
	ctx := t.Context()
	must(t, c.Kill(2))
	must(t, c.Kill(1))
	must(t, c.Stop(ctx, 0))
	rollBack := Snapshot(t, c.DataDir(0))
	must(t, c.Restart(0, 1))
	must(t, c.WaitReady(ctx, 0, 1))
	commit()
	must(t, c.Stop(ctx, 1, 0))
	rollBack()
	must(t, c.Restart(0, 2))
	vouchWith(t, c, 0, []int{1}, "--drop-archived")
	must(t, c.WaitReady(ctx, 0, 2))
	commit()
	must(t, c.Restart(1))
}

// Vouch waits until a validator says that the cluster awaits some others, and has it go on without them, whatever is lost.
func Vouch(t testing.TB, c *cluster.Cluster, at int, without ...int) {
	t.Helper()
	vouchWith(t, c, at, without)
}

func vouchWith(t testing.TB, c *cluster.Cluster, at int, without []int, flags ...string) {
	t.Helper()
	var names []string
	for _, i := range without {
		names = append(names, c.Name(i))
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		status, err := c.Status(t.Context(), at)
		if err == nil && slices.Equal(status.Awaited, names) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("%s awaits %v, and not %v: %s %v", c.Name(at), status.Awaited, names, status.Waiting, err)
		}
	}
	vouch := exec.CommandContext(t.Context(), Binary(t), c.KeepingRights("vouch", "--config", c.ConfigPath(at), "--without", strings.Join(names, ","), "--yes")...)
	vouch.Args = append(vouch.Args, flags...)
	if output, err := vouch.CombinedOutput(); err != nil {
		t.Fatalf("weir vouch: %v\n%s", err, output)
	}
}

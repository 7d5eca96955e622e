//go:build extras

package formats

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/reserve"
)

// A sample of a history holds it twice: as entries in a data folder, and as a checkpoint in a backup.

// beginHistory returns what saves all that happens from now on. That stops the validators which it is given.
func beginHistory(t *testing.T, c *cluster.Cluster) (save func(sample string, running ...int)) {
	ctx, founded := t.Context(), t.TempDir()
	must(t, c.Stop(ctx, 0))
	must(t, os.CopyFS(founded, os.DirFS(c.DataDir(0))))
	must(t, c.Restart(0))
	must(t, c.WaitReady(ctx))
	return func(sample string, running ...int) {
		copied := t.TempDir()
		weir(t, "backup", copied, "--profile", c.ProfilePath())
		must(t, c.Stop(ctx, running...))

		dir := openDir(t, c.DataDir(0))
		must(t, disk.RemoveMatching(dir, func(name string) bool { return strings.HasPrefix(name, reserve.Prefix) }))
		first, err := state.Load(openDir(t, founded))
		must(t, err)
		must(t, first.Save(dir, state.Snapshot{})) // so that every entry is replayed
		must(t, os.CopyFS(filepath.Join(sample, "data"), os.DirFS(c.DataDir(0))))
		must(t, os.CopyFS(filepath.Join(sample, "backup"), os.DirFS(copied)))
	}
}

// endsOfHistory returns the state that a sample's entries lead to, and the one that its checkpoint holds.
func endsOfHistory(t *testing.T, set, kind string) []*state.State {
	sample := copyOf(t, set, kind)
	data, replayed := inspect(t, openDir(t, filepath.Join(sample, "data"))), new(state.State)
	replayed.Restore(data.Snapshot)
	for replayed.Index() < data.Log.Last().Index {
		entries, err := data.Log.Entries(replayed.Index()+1, replayed.Index()+2, math.MaxInt)
		must(t, err)
		_, err = replayed.Apply(entries[0])
		must(t, err)
	}

	path, restored := filepath.Join(sample, "backup"), new(state.State)
	saved, err := backup.FolderAt(openDir(t, path), path).Open(t.Context())
	must(t, err)
	restored.Restore(saved.Snapshot)
	return []*state.State{replayed, restored}
}

//go:build extras

package formats

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/reserve"
)

// The sample "went-back" is the data folder of a sole voter that has found itself on an old disk.
const wentBackSample = "went-back"

func writeWentBack(t *testing.T, set string) {
	c, _ := startWithShop(t)
	commitBatches(t, connect(t, c, 0), 1, rotatedAt)
	must(t, c.Stop(t.Context(), 0))
	rollBack := clustertest.Snapshot(t, c.DataDir(0))
	must(t, c.Restart(0))
	must(t, c.WaitReady(t.Context(), 0))
	must(t, c.Stop(t.Context(), 0))
	rollBack()
	must(t, c.Restart(0))
	pinHeldLog(t, c) // which waits for it to listen
	saveFolder(t, c, filepath.Join(set, wentBackSample))
}

// saveFolder stops the validator, and copies its data folder.
func saveFolder(t *testing.T, c *cluster.Cluster, to string) {
	must(t, c.Stop(t.Context(), 0))
	must(t, disk.RemoveMatching(openDir(t, c.DataDir(0)), func(name string) bool { return strings.HasPrefix(name, reserve.Prefix) }))
	must(t, os.CopyFS(to, os.DirFS(c.DataDir(0))))
}

// After a reboot, only the folder can tell a validator that trusts its disk that writes are lost.
func TestASampleThatWentBackNeedsANewEpoch(t *testing.T) {
	for _, set := range setsWith(t, wentBackSample) {
		c := start(t)
		loadFolder(t, c, set, wentBackSample)
		weir(t, "verify", c.DataDir(0))
		weir(t, "vouch", "--config", c.ConfigPath(0), "--yes") // for the copy, as with any sample
		must(t, c.Restart(0))
		pinHeldLog(t, c)
		weir(t, c.KeepingRights("vouch", "--config", c.ConfigPath(0), "--yes")...)
		must(t, c.WaitReady(t.Context(), 0))
		if status, err := c.Status(t.Context(), 0); err != nil || status.Epoch == 1 || status.LastPosition != rotatedAt {
			t.Errorf("%s: got %+v, %v", set, status, err)
		}
	}
}

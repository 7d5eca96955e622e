//go:build extras

package formats

import (
	"crypto/sha256"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/reserve"
)

// The sample "regions" is of a cluster in two regions, which a vouch has let go on without v3.
// Its data folder holds that history as entries, and its backup as a checkpoint.
const regionsSample = "regions"

func writeRegions(t *testing.T, set string) {
	c := clustertest.Start(t, cluster.Options{Lab: true, SegmentBytes: 8 << 10, Regions: cluster.RegionsInTurn("east")})
	ctx, sample, hash := t.Context(), filepath.Join(set, regionsSample), sha256.Sum256([]byte(readToken))
	admin := func(command api.Command) {
		_, err := c.Admin(ctx, command)
		must(t, err)
	}
	founded := t.TempDir()
	must(t, c.Stop(ctx, 0))
	must(t, os.CopyFS(founded, os.DirFS(c.DataDir(0))))
	must(t, c.Restart(0))
	must(t, c.WaitReady(ctx))
	admin(api.Command{SetValidator: &api.SetValidator{Name: "v2", Region: "west"}})
	admin(api.Command{PreferLeader: &api.PreferLeader{Regions: []string{"west", "east"}}})
	must(t, c.Reboot(0, 1, 2))
	must(t, c.Restart(0, 1))
	pinHeldLog(t, c) // which waits for v1 to listen
	weir(t, append(c.KeepingRights("vouch", "--config", c.ConfigPath(0), "--without", "v3", "--yes"), "--confirm-members=false", "--members", "v1,v2")...)
	must(t, c.WaitReady(ctx, 0, 1))
	admin(api.Command{AddToken: &api.AddToken{Name: "nightly", Role: api.RoleBackup, SHA256: hash[:]}})
	copied := t.TempDir()
	weir(t, "backup", copied, "--profile", c.ProfilePath())
	must(t, c.Stop(ctx, 0, 1))

	dir := openDir(t, c.DataDir(0))
	must(t, disk.RemoveMatching(dir, func(name string) bool { return strings.HasPrefix(name, reserve.Prefix) }))
	first, err := state.Load(openDir(t, founded))
	must(t, err)
	must(t, first.Save(dir, state.Snapshot{})) // so that every entry is replayed
	must(t, os.CopyFS(filepath.Join(sample, "data"), os.DirFS(c.DataDir(0))))
	must(t, os.CopyFS(filepath.Join(sample, "backup"), os.DirFS(copied)))
}

func openDir(t *testing.T, path string) *disk.Dir {
	t.Helper()
	dir, err := disk.OpenDir(path)
	must(t, err)
	t.Cleanup(func() { must(t, dir.Close()) })
	return dir
}

func TestSamplesKeepRegionsRolesAndAVouchedEpoch(t *testing.T) {
	for _, set := range setsWith(t, regionsSample) {
		sample := copyOf(t, set, regionsSample)
		data, replayed := inspect(t, openDir(t, filepath.Join(sample, "data"))), new(state.State)
		replayed.Restore(data.Snapshot)
		for replayed.Index() < data.Log.Last().Index {
			entries, err := data.Log.Entries(replayed.Index()+1, replayed.Index()+2, math.MaxInt)
			must(t, err)
			_, err = replayed.Apply(entries[0])
			must(t, err)
		}
		checkRegions(t, replayed.Cluster())

		path := filepath.Join(sample, "backup")
		saved, err := backup.FolderAt(openDir(t, path), path).Open(t.Context())
		must(t, err)
		checkRegions(t, saved.Snapshot.Checkpoint.Cluster)
	}
}

func checkRegions(t *testing.T, c *wire.Cluster) {
	t.Helper()
	roster := c.Roster
	if roster.Member("v1").GetRegion() != "east" || roster.Member("v2").GetRegion() != "west" || !slices.Equal(roster.Preferred, []string{"west", "east"}) {
		t.Errorf("the regions are lost from %v", roster)
	}
	if gone := roster.Member("v3"); gone != nil && !gone.Leaving {
		t.Errorf("the vouch left out %v", gone)
	}
	if len(c.Recoveries) != 1 || !c.Recoveries[0].InLog || c.Recoveries[0].Epoch != c.Epoch || c.Recoveries[0].Entry.GetIndex() == 0 {
		t.Errorf("epoch %d began by %v", c.Epoch, c.Recoveries)
	}
	if !slices.ContainsFunc(c.Tokens, func(token *wire.Token) bool { return token.Role == string(api.RoleBackup) }) {
		t.Errorf("the backup's token is lost from %v", c.Tokens)
	}
}

//go:build extras

package formats

import (
	"crypto/sha256"
	"path/filepath"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk"
)

// The sample "regions" is the history of a cluster in two regions, which a vouch has let go on without v3.
const regionsSample = "regions"

func writeRegions(t *testing.T, set string) {
	c := clustertest.Start(t, cluster.Options{Lab: true, SegmentBytes: 8 << 10, Regions: cluster.RegionsInTurn("east")})
	ctx, sample, hash := t.Context(), filepath.Join(set, regionsSample), sha256.Sum256([]byte(readToken))
	admin := func(command api.Command) {
		_, err := c.Admin(ctx, command)
		must(t, err)
	}
	save := beginHistory(t, c)
	admin(api.Command{SetValidator: &api.SetValidator{Name: "v2", Region: "west"}})
	admin(api.Command{PreferLeader: &api.PreferLeader{Regions: []string{"west", "east"}}})
	must(t, c.Reboot(0, 1, 2))
	must(t, c.Restart(0, 1))
	pinHeldLog(t, c) // which waits for v1 to listen
	weir(t, append(c.KeepingRights("vouch", "--config", c.ConfigPath(0), "--without", "v3", "--yes"), "--confirm-members=false", "--members", "v1,v2")...)
	must(t, c.WaitReady(ctx, 0, 1))
	admin(api.Command{AddToken: &api.AddToken{Name: "nightly", Role: api.RoleBackup, SHA256: hash[:]}})
	save(sample, 0, 1)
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
		for _, end := range endsOfHistory(t, set, regionsSample) {
			checkRegions(t, end.Cluster())
		}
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

//go:build extras

package operations

import (
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestAnArchiveThatHoldsMoreThanEveryVoterStopsAnElection(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.weir("archive", "set", "file://"+t.TempDir(), "--no-encryption")
	snapshotAll := func() (rollBacks []func()) {
		s.write(batchWrites)
		s.weir("archive", "status", "--wait", "1m")
		s.must(s.Stop(s.context(), 0, 1, 2))
		s.must(s.Reboot(0, 1, 2))
		for i := range 3 {
			rollBacks = append(rollBacks, clustertest.Snapshot(t, s.DataDir(i)))
		}
		return rollBacks
	}
	old := snapshotAll()
	s.must(s.Restart(0, 1, 2))
	snapshotAll()
	for _, rollBack := range old {
		rollBack()
	}
	s.must(s.Restart(0, 1, 2))
	s.expectUnproved(0)
	s.await(0, "the reason", func(api.Status) bool {
		return strings.Contains(s.status(0).Waiting+s.status(1).Waiting+s.status(2).Waiting, "which no voter holds")
	})
}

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
	s.awaitLostCommit()
}

func TestAnArchiveShowsAVouchThatEveryFolderHasForgotten(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.weir("archive", "set", "file://"+t.TempDir(), "--no-encryption")
	s.write(batchWrites)
	s.weir("archive", "status", "--wait", "1m")
	s.must(s.Stop(s.context(), 0, 1, 2))
	s.must(s.Reboot(0, 1, 2))
	var rollBacks []func()
	for i := range 3 {
		rollBacks = append(rollBacks, clustertest.Snapshot(t, s.DataDir(i)))
	}
	s.must(s.Restart(0, 1))
	clustertest.Vouch(t, s.Cluster, 0, 2)
	s.weir("archive", "status", "--wait", "1m")
	s.must(s.Stop(s.context(), 0, 1))
	s.must(s.Reboot(0, 1))
	for _, rollBack := range rollBacks {
		rollBack()
	}
	if said, code := s.run("recover", "--config", s.ConfigPath(0), "--yes"); code == 0 || !strings.Contains(said, "the archive holds more") {
		t.Errorf("a recovery says: %s", said)
	}
	s.must(s.Restart(0, 1, 2))
	s.awaitLostCommit()
}

func (s *site) awaitLostCommit() {
	s.expectUnproved(0)
	s.await(0, "the reason", func(api.Status) bool {
		return strings.Contains(s.status(0).Waiting+s.status(1).Waiting+s.status(2).Waiting, "which no voter holds")
	})
}

//go:build extras

package operations

import (
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// A voter that trusts its disk wins the same term again, so only the entries' contents tell the logs apart.
func TestABackupRefusesAForkedLog(t *testing.T) {
	t.Parallel()
	s, backup := start(t, cluster.Options{Validators: 1, TrustOwnDisk: true}), t.TempDir()
	restartAndWrite := func(batches int) {
		s.must(s.Restart(0))
		s.must(s.WaitReady(s.context(), 0))
		for range batches {
			s.write(batchWrites, 0)
		}
	}
	restartAndWrite(1)
	s.weir("backup", backup)
	s.must(s.Stop(s.context(), 0))
	rollBack, last := clustertest.Snapshot(t, s.DataDir(0)), s.last()
	restartAndWrite(1)
	s.weir("backup", backup)
	s.must(s.Reboot(0))

	rollBack()
	s.ledger = s.through(last)
	restartAndWrite(30)
	if output, code := s.run("backup", backup); code <= 0 || !strings.Contains(output, "gone back in time") {
		t.Errorf("a backup of the other log ended with code %d:\n%s", code, output)
	}
	if backedUp := s.status(0).BackedUp; backedUp > last {
		t.Errorf("retention relies on the backup through position %d, and the logs part after %d", backedUp, last)
	}
}

//go:build extras

package formats

import (
	"net/netip"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
)

// restoreSample returns a validator that has been restored from a backup, and not started.
//
// A restore asks at the port that the sample's validator once had, and would take any validator there for the
// old cluster. So that port is reserved before the new one picks its own, once no other test has it.
// Give each sample a subtest: an earlier sample's validator may have picked the port, and runs until its test ends.
func restoreSample(t *testing.T, path string) *cluster.Cluster {
	t.Helper()
	dir, err := disk.OpenDirToRead(path)
	must(t, err)
	defer dir.Close()
	objects, err := backup.FolderAt(dir, path).Open(t.Context())
	if must(t, err); objects != nil {
		return restoreFrom(t, objects.Snapshot, path)
	}
	f, err := folder.Inspect(dir)
	must(t, err)
	must(t, f.Close())
	return restoreFrom(t, f.Snapshot, path)
}

func restoreFrom(t *testing.T, held state.Snapshot, args ...string) *cluster.Cluster {
	t.Helper()
	var err error
	var reserved ports.Set
	defer reserved.Release()
	for _, m := range held.Checkpoint.Cluster.Roster.Members {
		port, deadline := int(netip.MustParseAddrPort(m.Address).Port()), time.Now().Add(15*time.Minute)
		for _, err = reserved.Reserve(port); err != nil && time.Now().Before(deadline); _, err = reserved.Reserve(port) {
			time.Sleep(100 * time.Millisecond)
		}
		must(t, err)
	}
	c := start(t)
	must(t, c.Wipe(0))
	weir(t, append(c.KeepingRights("restore", "--config", c.ConfigPath(0), "--new-addresses"), args...)...)
	admit(t, c.DataDir(0), readToken)
	return c
}

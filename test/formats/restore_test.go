//go:build extras

package formats

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/ports"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
)

// restoreSample first reserves the port that the sample's validator once had. A restore
// asks there, and would take another test's validator for the old cluster.
func restoreSample(t *testing.T, backup string, c *cluster.Cluster) {
	t.Helper()
	dir, err := disk.OpenDirToRead(backup)
	must(t, err)
	f, err := folder.Inspect(dir)
	must(t, err)
	must(t, errors.Join(f.Close(), dir.Close()))
	var reserved ports.Set
	defer reserved.Release()
	for _, m := range f.Snapshot.Checkpoint.Cluster.Roster.Members {
		port, deadline := int(netip.MustParseAddrPort(m.Address).Port()), time.Now().Add(time.Minute)
		for _, err = reserved.Reserve(port); err != nil && time.Now().Before(deadline); _, err = reserved.Reserve(port) {
			time.Sleep(100 * time.Millisecond)
		}
		must(t, err)
	}
	weir(t, "restore", backup, "--config", c.ConfigPath(0), "--new-addresses", "--admit-token", "--keep-tokens", "founder,samples")
}

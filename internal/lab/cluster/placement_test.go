package cluster_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const placedRush = `name: rush
interface: grpc
gateways: [{name: merchants, count: 1000}]
phases: [{name: rush, for: 10m, rate: 6000}]
`

func TestAPowerCutLeavesEveryPlacedBodyOnAMajority(t *testing.T) {
	const validators, majority = 9, 5
	c := clustertest.Start(t, cluster.Options{
		Validators: validators, Lab: true, GRPC: true, Signatures: api.Synthetic,
		Disk: cluster.Disk{Sync: 2 * time.Millisecond, MiBPerSecond: 0.5}, Experiment: config.Experiment{Placement: true},
	})
	scenario := filepath.Join(t.TempDir(), "rush.yaml")
	succeed(t, os.WriteFile(scenario, []byte(placedRush), 0o600))
	load := exec.Command(clustertest.Binary(t), "bench", scenario, "--profile", c.ProfilePath())
	succeed(t, load.Start())
	defer clustertest.Kill(t, load)
	for status := (api.Status{}); status.LastPosition < 15_000; time.Sleep(50 * time.Millisecond) {
		status, _ = c.Status(t.Context(), 0)
	}
	succeed(t, c.PowerLoss(1, 0, 1, 2, 3, 4, 5, 6, 7, 8))

	named, copies := map[record.BodyRef]bool{}, map[record.BodyID][][]byte{}
	for i := range validators {
		readPlaced(t, c.DataDir(i), named, copies)
	}
	total := 0
	for ref := range named {
		good := 0
		for _, data := range copies[ref.BodyID] {
			if ref.Matches(data) {
				good++
			}
		}
		if total += good; good < majority {
			t.Errorf("an entry names body %v, which is on %d disks", ref.BodyID, good)
		}
	}
	if len(named) == 0 || total == validators*len(named) {
		t.Errorf("nothing was placed: %d bodies have %d copies", len(named), total)
	}
	t.Logf("%d bodies have %d copies", len(named), total)
}

// readPlaced adds the bodies that a folder's entries name, and those that it holds.
func readPlaced(t *testing.T, path string, named map[record.BodyRef]bool, copies map[record.BodyID][][]byte) {
	t.Helper()
	dir, err := disk.OpenDir(path)
	succeed(t, err)
	defer dir.Close()
	log, _, err := logstore.Open(dir, logstore.Options{})
	succeed(t, err)
	defer log.Close()
	succeed(t, log.ScanBodies(func(b logstore.Body) { copies[b.BodyID] = append(copies[b.BodyID], b.Data) }))
	entries, err := log.Entries(1, log.Last().Index+1, 1<<30)
	succeed(t, err)
	for _, e := range entries {
		batch, err := record.Open(e)
		succeed(t, err)
		if ref, placed := batch.Body(); placed {
			named[ref] = true
		}
	}
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

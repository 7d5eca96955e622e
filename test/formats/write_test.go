//go:build extras

package formats

import (
	"crypto/sha256"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/storage/disk/reserve"
)

var write = flag.String("write", "", "save new samples as testdata/`NAME`, in place of any of that name")

func TestWriteSamples(t *testing.T) {
	if *write == "" {
		t.Skip("it needs -write")
	}
	set, c := filepath.Join("testdata", *write), start(t)
	writeFolders(t, c, set)
	writeWaypoints(t, set)
	writePrefaces(t, set)
	writeNotedTrim(t, set)
	writeRetiredPage(t, set)
	writeHorizon(t, set)
	writeVoids(t, set)
	writeBundles(t, set)
	writeBundleColumns(t, set)
	writeLegs(t, set)
	writeDeadlines(t, set)
	writeConsumers(t, set)
	writeStoppedShard(t, set)
	writeWentBack(t, set)
	writeRegions(t, set)
	writeArchive(t, set)
	writeOutlines(t, set)
	writeSplitBatch(t, set)
	writeFields(t, set)
}

// writeFolders saves a data folder and a backup, and leaves the validator stopped.
func writeFolders(t *testing.T, c *cluster.Cluster, set string) {
	ctx := t.Context()
	must(t, c.Stop(ctx, 0))
	weir(t, c.KeepingRights("recover", "--config", c.ConfigPath(0), "--yes")...) // so that the state lists a recovery
	must(t, c.Restart(0))
	must(t, c.WaitReady(ctx, 0))
	admin := func(command api.Command) {
		_, err := c.Admin(ctx, command)
		must(t, err)
	}
	hash := sha256.Sum256([]byte(readToken))
	admin(api.Command{AddToken: &api.AddToken{Name: "samples", Role: api.RoleRead, SHA256: hash[:]}})
	admin(api.Command{AddGateways: []api.NewGateway{{Name: "shop", PublicKey: keyAt(1).PublicKey()}}})
	reader := connect(t, c, 0)
	commitBatches(t, reader, 1, rotatedAt)
	admin(api.Command{RotateGateway: &api.RotateGateway{Name: "shop", PublicKey: keyAt(rotatedAt + 1).PublicKey()}})
	replica, err := c.AddValidator(ctx, true) // so that the log holds changes of members
	must(t, err)
	must(t, c.WaitReady(ctx, replica))
	must(t, c.RemoveValidator(ctx, replica))
	awaitStatus(t, reader, func(status api.Status) bool { return len(status.Validators) == 1 })
	must(t, c.Kill(replica))
	commitBatches(t, reader, rotatedAt+1, records)
	before, err := reader.Status(ctx)
	must(t, err)
	admin(api.Command{Trim: &api.Through{Position: trimmed}})
	awaitStatus(t, reader, func(status api.Status) bool { return status.Storage.LogBytes < before.Storage.LogBytes*3/4 })

	must(t, os.RemoveAll(set))
	backup := t.TempDir() // the log records this path
	weir(t, "backup", backup, "--profile", c.ProfilePath())
	must(t, os.CopyFS(filepath.Join(set, "backup"), os.DirFS(backup)))
	must(t, c.Stop(ctx, 0))
	reserved, err := filepath.Glob(filepath.Join(c.DataDir(0), reserve.Prefix+"*"))
	must(t, err)
	for _, path := range reserved { // they hold nothing but space
		must(t, os.Remove(path))
	}
	must(t, os.CopyFS(filepath.Join(set, "data"), os.DirFS(c.DataDir(0))))
}

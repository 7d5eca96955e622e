//go:build extras

package formats

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// The oldest sample holds batches in rows. This release adds packed ones to it.
func TestALogWithBothFormatsServesEveryOperation(t *testing.T) {
	const end, trimPoint = 2*records + 1, trimmed + 100
	ctx, backup := t.Context(), filepath.Join(t.TempDir(), "backup")
	must(t, os.CopyFS(backup, os.DirFS("testdata/v1/backup")))
	c := restoreSample(t, backup)
	check(t, c, trimmed+1, records) // which writes one more
	reader := connect(t, c, 0)
	commitBatches(t, reader, records+2, end-200)
	checkReads(t, reader, trimmed+1, end-200)

	_, err := c.Admin(ctx, api.Command{Trim: &api.Through{Position: trimPoint}})
	must(t, err)
	replica, err := c.AddValidator(ctx, true)
	must(t, err)
	must(t, c.WaitReady(ctx, replica))
	// What is damaged below must not be in the replica's last write, which it would take for unfinished.
	checkReads(t, connect(t, c, replica), trimPoint+1, end-200)
	commitBatches(t, reader, end-199, end)
	checkReads(t, connect(t, c, replica), trimPoint+1, end)

	must(t, c.Stop(ctx, replica))
	damage(t, c.DataDir(replica), records-10, record.Level1)
	damage(t, c.DataDir(replica), records+20, record.Level2)
	must(t, c.Restart(replica))
	awaitStatus(t, connect(t, c, replica), func(status api.Status) bool { return status.Storage.Repairs == 2 && status.Ready })
	checkReads(t, connect(t, c, replica), trimPoint+1, end)
	must(t, c.Stop(ctx, replica))
	weir(t, "verify", c.DataDir(replica))

	must(t, os.RemoveAll(backup))
	weir(t, "backup", backup, "--profile", c.ProfilePath())
	weir(t, "verify", backup)
	must(t, c.Wipe(0))
	weir(t, c.KeepingRights("restore", backup, "--config", c.ConfigPath(0))...)
	admit(t, c.DataDir(0), readToken)
	check(t, c, trimPoint+1, end)
}

// damage flips the last bit of the entry that holds a position, which must be in a format.
func damage(t *testing.T, path string, position uint64, format record.Level) {
	dir, err := disk.OpenDir(path)
	must(t, err)
	defer dir.Close()
	log, _, err := logstore.OpenReadOnly(dir, logstore.Options{})
	must(t, err)
	defer log.Close()
	index, err := log.IndexOf(position)
	must(t, err)
	entries, err := log.Entries(index, index+1, 0)
	must(t, err)
	d, err := record.Describe(entries[0])
	if must(t, err); d.Level != format || (d.StoredBytes < d.RecordBytes) != (format == record.Level2) {
		t.Fatalf("position %d is in %+v", position, d)
	}
	extent, err := log.Locate(index)
	must(t, err)
	segment, err := os.ReadFile(filepath.Join(path, extent.File))
	must(t, err)
	segment[extent.Offset+extent.Bytes-1] ^= 1
	must(t, os.WriteFile(filepath.Join(path, extent.File), segment, 0o600))
}

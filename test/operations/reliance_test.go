//go:build extras

package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func (s *site) checkBackedUp(want uint64) {
	s.t.Helper()
	if got := s.status(0).BackedUp; got != want {
		s.t.Fatalf("the cluster takes itself for backed up through %d, not %d", got, want)
	}
}

func TestRetentionFollowsOneBackup(t *testing.T) {
	t.Parallel()
	s, archive, scratch := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "scratch")
	s.weir("retention", "--only-backed-up")
	s.write(200)
	s.backUp(archive)
	s.write(400)
	for _, other := range []string{scratch, scratch, s.copyOf(archive)} {
		if result := s.backUp(other); result.Relied || result.Last != 600 {
			t.Fatalf("a backup beside the archive gave %+v", result)
		}
		s.checkBackedUp(200)
	}
	s.refused("reaches only position 200", "trim", "--through", "600", "--yes")
	s.backUp(archive)
	s.checkBackedUp(600)

	s.write(100)
	s.backUp(scratch, "--rely")
	s.write(100)
	s.backUp(archive)
	s.checkBackedUp(700)

	// Another backup in the same place holds nothing of the one that was there.
	s.must(os.RemoveAll(scratch))
	if s.backUp(scratch).Relied {
		t.Fatal("retention follows a backup that it was not told to")
	}
	s.checkBackedUp(0)
}

func TestACopyAtTheSamePathIsAnotherBackup(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(100)
	s.backUp(dir)
	s.must(os.Rename(dir, dir+"-unmounted"))
	s.must(os.CopyFS(dir, os.DirFS(dir+"-unmounted")))
	s.write(100)
	for range 2 {
		if s.backUp(dir).Relied {
			t.Fatal("retention follows the copy")
		}
	}
	s.checkBackedUp(100)
}

func TestATrimJustPastTheBackupLeavesItsNextEntry(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(100)
	backedUp := s.backUp(dir)
	s.write(100)
	batch := s.batchFrom(0, 101)
	if batch.First == 101 { // the trim is rounded down to the backup's last record
		s.weir("trim", "--through", "101", "--yes")
	} else {
		s.weir("trim", "--through", "100", "--yes")
	}
	other := filepath.Join(t.TempDir(), "other")
	s.backUp(other)
	held := s.openBackup(other).Snapshot
	if trim := held.Checkpoint.Cluster.Trim; trim.GetPosition() != 100 || trim.GetIndex() > backedUp.LastEntry {
		t.Fatalf("the backup ends at entry %d, and the trim at %v", backedUp.LastEntry, trim)
	}
}

func TestABackupThatFindsALossTakesBackItsReport(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	whole := filepath.Join(t.TempDir(), "backup")
	s.backUpInParts(whole, 4)
	s.trim(300, 0)
	for why, patterns := range map[string][]string{
		"can no longer mend":         {"records/*/*/*/0001-*"},
		"positions 1 to ":            {"records"},
		"new folder":                 {"manifests", "spare"},
		"neither empty nor a backup": {"*folder-label"},
	} {
		dir := s.copyOf(whole)
		s.backUp(dir, "--rely")
		other := s.copyOf(dir)
		for _, pattern := range patterns {
			for _, path := range append(s.files(dir, pattern), s.files(other, pattern)...) {
				s.must(os.RemoveAll(path))
			}
		}
		s.refused(why, "backup", other)
		s.checkBackedUp(800)
		s.refused(why, "backup", dir)
		s.checkBackedUp(0)
		s.refused("reaches only position 0", "trim", "--through", "700", "--yes")
	}
}

func TestTheBackedUpPositionStaysInTheLogAndCanComeDown(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(200)
	report := func(position uint64, accepted bool, want uint64) {
		t.Helper()
		_, err := s.client().Admin(s.context(), api.Command{ReportBackup: &api.BackupReport{Folder: "tapes", Position: position}})
		if accepted && err != nil || !accepted && !client.HasReason(err, api.Rejected) {
			t.Fatalf("a report of position %d got %v", position, err)
		}
		s.checkBackedUp(want)
	}
	report(1e15, false, 0)
	report(201, false, 0)
	report(200, true, 200)
	report(100, true, 100)

	// Whoever reported those keeps the place, until a backup is told to take it.
	s.backUp(dir)
	s.checkBackedUp(100)
	s.backUp(dir, "--rely")
	report(0, false, 200)

	// A restored log has no backup, and waits for one.
	s.restore(dir, s.ledger)
	s.refused("reaches only position 0", "trim", "--through", fmt.Sprint(s.last()), "--yes")
	s.backUp(filepath.Join(t.TempDir(), "next"))
	s.checkBackedUp(200)
}

// slowDisk runs something in the middle of a backup, when it has copied the records.
type slowDisk struct {
	disk.FS
	meanwhile func()
}

func (d slowDisk) Create(name string) (disk.File, error) {
	if strings.HasPrefix(name, "state") {
		d.meanwhile()
	}
	return d.FS.Create(name)
}

func TestRetentionWaitsForAFirstBackupFromItsStart(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), memdisk.New()
	s.write(200)
	_, err := s.inMemory(slowDisk{dir, sync.OnceFunc(func() {
		s.write(200)
		s.refused("reaches only position 0", "trim", "--through", "400", "--yes")
	})}, backup.Options{})
	s.must(err)
	s.checkBackedUp(200)
}

func TestACopyThatIsBrokenInTwoPlacesIsAnotherBackup(t *testing.T) {
	inEachFormat(t, func(t *testing.T, s *site, dir string) {
		s.backUpInParts(dir, 4)
		s.must(os.Rename(dir, dir+"-unmounted"))
		for _, keptOfNewest := range []int64{4500, 0} {
			s.must(os.CopyFS(dir, os.DirFS(dir+"-unmounted")))
			files := s.recordFiles(dir)
			s.must(os.Remove(files[1]))
			s.must(os.Truncate(files[len(files)-1], keptOfNewest))
			if weirJSON[backup.Result](s, "backup", dir).Relied {
				t.Fatalf("retention follows a copy with %d bytes of its newest file", keptOfNewest)
			}
			s.must(os.RemoveAll(dir))
		}
	})
}

func TestACopyThatIsMendedIsAnotherBackup(t *testing.T) {
	inEachFormat(t, func(t *testing.T, s *site, dir string) {
		s.write(100)
		s.backUp(dir)
		s.must(os.Rename(dir, dir+"-unmounted"))
		s.must(os.CopyFS(dir, os.DirFS(dir+"-unmounted")))
		files := s.recordFiles(dir)
		newest, err := os.Stat(files[len(files)-1])
		s.must(err)
		s.must(os.Truncate(files[len(files)-1], newest.Size()/2))
		s.write(100)
		for range 2 {
			if weirJSON[backup.Result](s, "backup", dir).Relied {
				t.Fatal("retention follows the copy")
			}
		}
	})
}

func TestAQuietLogExpiresThroughItsBackupsEnd(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	backedUp := s.backUp(dir)
	s.weir("retention", "--max-age", "1s", "--yes") // so the file ends in entries that the backup lacks
	s.await(0, "the trim", func(status api.Status) bool { return status.FirstPosition == batchWrites+1 })
	s.write(batchWrites)
	if s.backUp(dir).Last != 2*batchWrites {
		t.Fatal("the backup has not gone on")
	}
	held := s.openBackup(dir).Snapshot
	if trim := held.Checkpoint.Cluster.Trim; trim.GetIndex() > backedUp.LastEntry {
		t.Fatalf("the backup ended at entry %d, and the trim at %v", backedUp.LastEntry, trim)
	}
}

func TestAFirstBackupBesideAnArchiveMustSayWhetherRetentionIsToWait(t *testing.T) {
	t.Parallel()
	s, once, nightly := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "once"), filepath.Join(t.TempDir(), "nightly")
	s.weir("archive", "set", "file://"+t.TempDir(), "--no-encryption")
	s.weir("retention", "--max-age", "30d", "--yes")
	s.write(100)
	s.refused("--rely=false", "backup", once)
	if s.backUp(once, "--rely=false").Relied {
		t.Fatal("retention follows a copy that was not to be relied on")
	}
	s.write(100)
	s.weir("archive", "status", "--wait", "1m")
	s.weir("trim", "--through", "200", "--yes")

	s.backUp(nightly, "--rely")
	s.write(100)
	s.backUp(nightly)
	s.write(100)
	s.weir("archive", "status", "--wait", "1m")
	s.checkBackedUp(300)
	s.refused("back", "trim", "--through", "400", "--yes")
}

func TestAnArchiveThatIsSetAfterABackupSaysThatTrimsStillWaitForThat(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.write(100)
	s.backUp(t.TempDir())
	s.write(100)
	cmd := exec.CommandContext(s.context(), clustertest.Binary(t), "archive", "set", "file://"+t.TempDir(), "--no-encryption", "--profile", s.ProfilePath())
	said, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(said), "weir retention --only-backed-up=false") {
		t.Fatalf("it ended with %v, and said:\n%s", err, said)
	}
	s.weir("archive", "status", "--wait", "1m")
	s.refused("back", "trim", "--through", "200", "--yes")
	s.weir("retention", "--only-backed-up=false", "--yes")
	s.weir("trim", "--through", "200", "--yes")
}

//go:build extras

package operations

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/backup/backuptest"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/bucket"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestAWaitForTheArchiveBelievesNoValidatorThatIsCutOff(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(10)
	s.weir("archive", "set", "file://"+t.TempDir(), "--no-encryption")
	cut := (s.leader() + 1) % s.Size()
	s.await(cut, "the upload", func(status api.Status) bool { return status.Archive != nil && status.Archive.Position == s.last() })
	s.must(s.Isolate(s.context(), []int{cut}, false))
	s.write(10, slices.Delete(upTo(s.Size()), cut, cut+1)...)
	s.fails("archive", "status", "--wait", "1s", "--endpoint", s.URL(cut))
}

func TestARestoredClusterGoesOnInTheArchiveThatItCameFrom(t *testing.T) {
	t.Parallel()
	s, original := start(t, cluster.Options{Validators: 1}), t.TempDir()
	s.write(10)
	s.weir("archive", "set", "file://"+original, "--no-encryption")
	s.must(s.Stop(s.context(), 0))
	replica := "file://" + s.copyOf(original)
	s.restore(replica, s.ledger)
	s.write(10)
	if status := s.awaitArchived(); status.Location != replica {
		t.Fatalf("the cluster was restored from %s, and goes on in %s", replica, status.Location)
	}
}

func TestARunThatStopsShortDoesNotDateItsBackup(t *testing.T) {
	t.Parallel()
	s, d := start(t, cluster.Options{Validators: 1}), memdisk.New()
	s.write(10)
	whole, err := s.inMemory(d, backup.Options{})
	s.must(err)
	s.write(3000)
	time.Sleep(time.Second) // the unit of dates
	d.SetCapacity(d.Used() + 1<<20 + 200<<10)
	if short, err := s.inMemory(d, backup.Options{}); !errors.Is(err, archive.ErrNoRoom) || short.Last == whole.Last {
		t.Fatalf("the run gave %+v, %v", short, err)
	}
	vault := bucket.Private(t.TempDir())
	_, err = backuptest.On(d).Import(t.Context(), vault, nil, new(folder.Progress))
	s.must(err)
	imported, err := archive.Open(t.Context(), vault, nil, "")
	s.must(err)
	own, err := backuptest.On(d).Open(t.Context())
	s.must(err)
	for _, a := range []*archive.Archive{own, imported} {
		if dated := folder.SummaryOf(a).Finished; !dated.Equal(whole.Finished) {
			t.Errorf("the backup was last complete at %v, and %s is dated %v", whole.Finished, a.OwnerFile, dated)
		}
	}
}

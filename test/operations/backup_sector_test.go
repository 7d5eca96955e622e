//go:build extras

package operations

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/backup/backuptest"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// backUpOnABadSector makes one file of records, and spoils a sector early in it.
func (s *site) backUpOnABadSector() *memdisk.Disk {
	d := memdisk.New()
	s.write(1000)
	_, err := s.inMemoryOf(1<<20, d, backup.Options{})
	s.must(err)
	s.must(d.SpoilSector(s.firstRecordsOn(d), 3*memdisk.SectorBytes))
	return d
}

func TestABackupMendsABadSector(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	d := s.backUpOnABadSector()
	if verdict, err := backuptest.On(d).Verify(t.Context(), new(folder.Progress)); err != nil || verdict.ProblemCount != 1 {
		t.Errorf("a check gave %q, %v", verdict.Problems, err)
	}
	s.write(10)
	if result, err := s.inMemory(d, backup.Options{}); err != nil || result.Repaired != 1 {
		t.Fatalf("the run gave %+v, %v", result, err)
	}
	s.must(s.holds(s.last())(d))
}

func TestASalvageGoesAroundABadSector(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	founder := folder.Founder{Name: "v1", Peers: map[string]string{"v1": "v1:1"}, Membership: folder.NewMembers}
	r, err := backuptest.On(s.backUpOnABadSector()).Restore(t.Context(), memdisk.New(), folder.RestoreOptions{Founder: founder, Salvage: true}, new(folder.Progress))
	s.must(err)
	if losses := r.Salvaged.Losses; r.End.Position != s.last() || len(losses) != 1 ||
		losses[0].Through.Position-losses[0].After.Position > memdisk.SectorBytes/recordBytes+2*batchWrites {
		t.Fatalf("the salvage ends at %+v, and has lost %+v", r.End, losses)
	}
}

// barring cannot open its files of records.
type barring struct{ *memdisk.Disk }

func (d barring) Open(name string) (disk.File, error) {
	if strings.HasPrefix(name, "records") {
		return nil, fs.ErrPermission
	}
	return d.Disk.Open(name)
}

func (d barring) OpenUncached(name string) (disk.File, error) { return d.Open(name) }

func TestRetentionDoesNotRelyOnABackupThatCannotBeRead(t *testing.T) {
	t.Parallel()
	s, d := start(t, cluster.Options{Validators: 1}), memdisk.New()
	s.write(100)
	_, err := s.inMemory(d, backup.Options{})
	s.must(err)
	if _, err := s.inMemory(barring{d}, backup.Options{}); err == nil {
		t.Fatal("the run succeeded")
	}
	s.checkBackedUp(0)
	_, err = s.inMemory(d, backup.Options{})
	s.must(err)
	s.checkBackedUp(s.last())
}

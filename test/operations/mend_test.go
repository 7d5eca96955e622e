//go:build extras

package operations

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/backup/backuptest"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

func (s *site) put(d *memdisk.Disk, name string, data []byte) {
	s.t.Helper()
	file, err := d.Create(name)
	s.must(err)
	_, err = file.WriteAt(data, 0)
	s.must(errors.Join(err, file.Sync(), file.Close(), d.SyncDir()))
}

func (s *site) get(d *memdisk.Disk, name string) (data []byte) {
	s.t.Helper()
	s.must(disk.WithFile(d, name, func(f disk.File, size int64) (err error) {
		data, err = io.ReadAll(io.NewSectionReader(f, 0, size))
		return err
	}))
	return data
}

// onDiskInMemory copies a folder, as backuptest keeps one.
func (s *site) onDiskInMemory(path string) *memdisk.Disk {
	s.t.Helper()
	d := memdisk.New()
	s.must(fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasSuffix(name, ".lock") {
			return err
		}
		data, err := os.ReadFile(filepath.Join(path, name))
		s.put(d, strings.ReplaceAll(name, "/", backuptest.Slash), data)
		return err
	}))
	return d
}

// holds returns a check that a backup is sound, and has every record through a position at least.
func (s *site) holds(last uint64) func(*memdisk.Disk) error {
	return func(d *memdisk.Disk) error {
		verdict, err := backuptest.On(d).Verify(s.t.Context(), new(folder.Progress))
		if err == nil && (verdict.ProblemCount > 0 || verdict.First != 1 || verdict.Signatures < last) {
			return fmt.Errorf("%+v", verdict)
		}
		return err
	}
}

// firstRecordsOn names the oldest file of records.
func (s *site) firstRecordsOn(d *memdisk.Disk) string {
	names, err := d.List()
	s.must(err)
	return names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "records") })]
}

// failingMends cannot sync a new file of records.
type failingMends struct{ *memdisk.Disk }

type failingFile struct {
	disk.File
	disk *memdisk.Disk
}

func (d failingMends) Create(name string) (disk.File, error) {
	f, err := d.Disk.Create(name)
	if err != nil || !strings.HasPrefix(name, "records") {
		return f, err
	}
	return failingFile{f, d.Disk}, nil
}

func (f failingFile) Sync() error {
	f.disk.FailSyncs(true)
	defer f.disk.FailSyncs(false)
	return f.File.Sync()
}

func TestAMendThatFailsToSyncOrLosesPowerIsMadeAgain(t *testing.T) {
	t.Parallel()
	s, d := start(t, cluster.Options{Validators: 1}), memdisk.New()
	backUp := func(d *memdisk.Disk) error {
		_, err := s.inMemory(d, backup.Options{})
		return err
	}
	s.write(200)
	s.must(backUp(d))
	s.must(d.FlipByte(s.firstRecordsOn(d), 4<<10, 1))
	if _, err := s.inMemory(failingMends{d}, backup.Options{}); err == nil {
		t.Fatal("the run did not fail with its sync")
	}
	s.checkBackedUp(0)
	interrupt(t, d, backUp, func(*memdisk.Disk) error { return nil }, s.holds(200))
}

func TestDamageThatNoReadMindsIsReportedAndMended(t *testing.T) {
	t.Parallel()
	s, dir := startWithOldBackups(t)
	s.backUpInParts(dir, 2)
	first := s.files(dir, "log-segment-*")[0]
	info, err := os.Stat(first)
	s.must(err)
	for why, harm := range map[string]spoiler{
		"copy of the label": {filepath.Join(dir, "folder-label"), 50},
		"spare copy of the": {filepath.Join(dir, "spare-state-checkpoint"), 50},
		"damaged footer":    {first, info.Size() - 12},
		"of its header":     {first, 30},
	} {
		harmed := s.copyOf(dir)
		s.must(flipBit(filepath.Join(harmed, filepath.Base(harm.file)), harm.offset))
		s.refused(why, "verify", harmed)
		s.weir("backup", harmed)
		s.weir("verify", harmed)
	}
	s.weir("backup", dir)
	for _, pattern := range []string{"folder-label", "manifests/*/*/*/*/*", "spare/state/*/*/*/*"} {
		s.must(flipBit(s.files(dir, pattern)[0], 10))
		s.refused("copy", "verify", dir)
		s.weir("backup", dir)
		s.weir("verify", dir)
	}

	s.must(s.Stop(s.context(), 0))
	_, positions := s.damage(s.DataDir(0), 50)
	s.move(0)
	s.refused(positions+" is damaged", "vouch", "--config", s.ConfigPath(0), "--yes")
}

func TestASalvageReadsAFileThatHasLostItsHeader(t *testing.T) {
	t.Parallel()
	s, dir := startWithOldBackups(t)
	s.backUpInParts(dir, 2)
	s.write(60)
	s.backUp(dir)
	for _, path := range s.files(dir, "log-segment-*") {
		d, name := s.onDiskInMemory(dir), filepath.Base(path)
		s.put(d, name, append(make([]byte, 512), s.get(d, name)[512:]...))
		if err := s.checkSalvage(d); err != nil {
			t.Errorf("without the first sector of %s: %v", name, err)
		}
	}
}

func TestABadFrameEarlyInTheNewestFileIsMended(t *testing.T) {
	t.Parallel()
	s, dir := startWithOldBackups(t)
	for range 4 {
		s.write(batchWrites)
		s.backUp(dir)
	}
	s.spoilStateFrame(dir, 2*batchWrites)
	s.refused("is damaged after byte", "verify", dir)
	s.weir("backup", dir)
	s.weir("verify", dir)
}

// spoilStateFrame flips a bit in the frame that ends the append of the entry with a position, which must be its last.
func (s *site) spoilStateFrame(path string, position uint64) {
	s.t.Helper()
	var entry logstore.Extent
	s.withEntry(path, position, func(log *logstore.Log, _ logstore.State, index uint64) (err error) {
		entry, err = log.Locate(index)
		return err
	})
	s.must(flipBit(filepath.Join(path, entry.File), entry.Offset+entry.Bytes))
}

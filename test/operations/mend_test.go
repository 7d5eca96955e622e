//go:build extras

package operations

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/logstore"
)

// onDiskInMemory copies a folder.
func (s *site) onDiskInMemory(path string) *memdisk.Disk {
	s.t.Helper()
	d := memdisk.New()
	for _, name := range s.files(path, "*") {
		data, err := os.ReadFile(name)
		s.must(err)
		s.put(d, filepath.Base(name), data)
	}
	return d
}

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

// An upload replaces an archive's files by name, one at a time, and may stop after any.
func TestNoFileOfAMendedBackupSpoilsItsArchive(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	for _, count := range []int{140, 260, 140, 60} {
		s.write(count)
		s.backUp(dir)
	}
	archive := s.onDiskInMemory(dir)
	sound := func(d *memdisk.Disk) error {
		verdict, err := folder.Verify(t.Context(), d, new(folder.Progress))
		if err == nil && (verdict.ProblemCount > 0 || verdict.Signatures != s.last()) {
			return fmt.Errorf("%+v", verdict)
		}
		return err
	}
	mend := func(d *memdisk.Disk) error {
		_, err := s.inMemory(d, backup.Options{}) // with smaller files than the backup has
		return err
	}
	for i, path := range s.files(dir, "log-segment-*") {
		name := filepath.Base(path)
		data := s.get(archive, name)
		for harm, left := range map[string][]byte{"loss": nil, "a bad first sector": append(make([]byte, 512), data[512:]...), "a cut": data[:len(data)/2]} {
			d := archive.Clone()
			switch {
			case left != nil:
				s.put(d, name, left)
			case i == 0:
				continue // a backup grows only at its end
			default:
				s.must(d.Remove(name))
			}
			if i == 1 && harm == "a cut" {
				d = interrupt(t, d, mend, func(*memdisk.Disk) error { return nil }, sound)
			} else if err := errors.Join(mend(d), sound(d)); err != nil {
				t.Fatalf("mending %s of %s: %v", harm, name, err)
			}
			mended, err := d.List()
			s.must(err)
			for _, uploaded := range mended {
				if !strings.HasPrefix(uploaded, "log-segment-") || archive.Clone().Remove(uploaded) != nil {
					continue // only a file that the archive has can be spoilt
				}
				mixed := archive.Clone()
				s.put(mixed, uploaded, s.get(d, uploaded))
				if err := sound(mixed); err != nil {
					t.Fatalf("after %s of %s, the upload of %s spoils the archive: %v", harm, name, uploaded, err)
				}
			}
		}
	}
}

// failingMends fails every sync of the oldest file of records.
type failingMends struct{ *memdisk.Disk }

type failingFile struct {
	disk.File
	disk *memdisk.Disk
}

func (d failingMends) Open(name string) (disk.File, error) {
	f, err := d.Disk.Open(name)
	if err != nil || name != "log-segment-0000000000000001" {
		return f, err
	}
	return failingFile{f, d.Disk}, nil
}

func (f failingFile) Sync() error {
	f.disk.FailSyncs(true)
	defer f.disk.FailSyncs(false)
	return f.File.Sync()
}

func TestAMendThatFailedToSyncIsMadeAgain(t *testing.T) {
	t.Parallel()
	s, d := start(t, cluster.Options{Validators: 1}), memdisk.New()
	s.write(200)
	_, err := s.inMemory(d, backup.Options{})
	s.must(err)
	s.must(d.FlipByte("log-segment-0000000000000001", 4<<10, 1))
	if _, err := s.inMemory(failingMends{d}, backup.Options{}); err == nil {
		t.Fatal("the run did not fail with its sync")
	}
	s.checkBackedUp(0)
	_, err = s.inMemory(d, backup.Options{})
	s.must(err)
	d.PowerLoss(rand.New(rand.NewPCG(1, 0)))
	if verdict, err := folder.Verify(t.Context(), d, new(folder.Progress)); err != nil || verdict.ProblemCount > 0 {
		t.Fatalf("after a power loss the backup has the problems %q, %v", verdict.Problems, err)
	}
}

func TestDamageThatNoReadMindsIsReportedAndMended(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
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
		s.must(flipBit(harm.file, harm.offset))
		s.refused(why, "verify", dir)
		s.backUp(dir, "--repair")
		s.weir("verify", dir)
	}

	s.must(s.Stop(s.context(), 0))
	_, positions := s.damage(s.DataDir(0), 50)
	s.move(0)
	s.refused(positions+" is damaged", "vouch", "--config", s.ConfigPath(0), "--yes")
}

func TestASalvageReadsAFileThatHasLostItsHeader(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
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

// A log that is opened for writing starts from a waypoint, and does not see a bad frame before that.
func TestABadFrameEarlyInTheNewestFileIsMended(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	for range 4 {
		s.write(200)
		s.weir("backup", dir, "--file-size", "400KiB")
	}
	s.spoilStateFrame(dir, 400)
	s.refused("is damaged after byte", "verify", dir)
	s.weir("backup", dir, "--file-size", "400KiB")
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

// checkSameRanges fails unless each closed file of a backup stands for the entries that it did in an earlier copy.
func (s *site) checkSameRanges(earlier, mended *memdisk.Disk) {
	s.t.Helper()
	ends := func(d *memdisk.Disk) (ends []uint64) {
		f, err := folder.Inspect(d)
		s.must(err)
		segments := f.Log.Segments()
		for _, segment := range segments[:len(segments)-1] {
			ends = append(ends, segment.Last.Index)
		}
		s.must(f.Close())
		return ends
	}
	if was, now := ends(earlier), ends(mended); len(now) < len(was) || !slices.Equal(was, now[:len(was)]) {
		s.t.Fatalf("the files ended at the entries %v, and now end at %v", was, now)
	}
	if verdict, err := folder.Verify(s.t.Context(), mended, new(folder.Progress)); err != nil || verdict.ProblemCount > 0 || verdict.Signatures != s.last() {
		s.t.Fatalf("the mended backup gave %+v, %v", verdict, err)
	}
}

func TestAnyRunOfLostFilesIsMendedWithTheOldRanges(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	for _, count := range []int{140, 260, 140, 60} {
		s.write(count)
		s.backUp(dir)
	}
	whole, files := s.onDiskInMemory(dir), s.files(dir, "log-segment-*")
	for first := 1; first < len(files); first++ {
		for end := first + 2; end <= len(files); end++ {
			d := whole.Clone()
			for _, path := range files[first:end] {
				s.must(d.Remove(filepath.Base(path)))
			}
			if _, err := s.inMemory(d, backup.Options{}); err != nil {
				t.Fatalf("without the files %d to %d of %d: %v", first+1, end, len(files), err)
			}
			s.checkSameRanges(whole, d)
		}
	}
}

// labelAsEarlierRelease takes from a backup's label what release 0.3.0 did not write.
func (s *site) labelAsEarlierRelease(dir disk.FS) {
	s.t.Helper()
	f, err := folder.Inspect(dir)
	s.must(err)
	f.Label.IDsBefore, f.Label.NewestFile, f.Label.FileEnds = 0, 0, nil
	s.must(errors.Join(f.Close(), f.Label.Write(dir)))
}

func TestABackupOfAnEarlierReleaseMendsItsNewestFile(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.backUpInParts(dir, 3)
	s.write(batchWrites)
	s.backUp(dir)
	whole, files := s.onDiskInMemory(dir), s.files(dir, "log-segment-*")
	s.labelAsEarlierRelease(whole)
	mend := func(lost int) (*memdisk.Disk, error) {
		d := whole.Clone()
		for _, path := range files[len(files)-lost:] {
			s.must(d.Remove(filepath.Base(path)))
		}
		_, err := backup.Run(t.Context(), d, s.config(), backup.Options{Path: "memory", SegmentBytes: 32 << 10}, new(folder.Progress))
		return d, err
	}
	d, err := mend(1)
	s.must(err)
	s.checkSameRanges(whole, d)
	if _, err := mend(2); !errors.Is(err, logstore.ErrUnknownRange) {
		t.Fatalf("nothing says where the first of two lost files ended, and the mend gave %v", err)
	}
}

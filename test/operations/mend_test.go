//go:build extras

package operations

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/operator/folder"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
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

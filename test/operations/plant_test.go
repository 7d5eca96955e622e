//go:build extras

package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/operator/backup"
	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// withEntry opens a stopped folder's log, and finds the entry that holds a position.
func (s *site) withEntry(path string, position uint64, use func(log *logstore.Log, stored logstore.State, index uint64) error) {
	s.t.Helper()
	dir, err := disk.OpenDir(path)
	s.must(err)
	defer dir.Close()
	log, found, err := logstore.Open(dir, logstore.Options{})
	s.must(err)
	index, err := log.IndexOf(position)
	s.must(err)
	s.must(errors.Join(use(log, found.State, index), log.Close()))
}

// batchFrom restarts a validator, to find in its log the first batch of several
// records that reaches a position.
func (s *site) batchFrom(node int, position uint64) (batch record.Description) {
	s.t.Helper()
	s.checkLog(node)
	s.must(s.Stop(s.context(), node))
	for ; batch.Count < 2; position = batch.Last() + 1 {
		s.withEntry(s.DataDir(node), position, func(log *logstore.Log, _ logstore.State, index uint64) error {
			entries, err := log.Entries(index, index+1, 0)
			s.must(err)
			batch, err = record.Describe(entries[0])
			return err
		})
	}
	s.must(s.Restart(node))
	s.awaitVoters(upTo(s.Size())...)
	return batch
}

// damage flips a bit of the entry that holds a position, as a bad disk would. It
// returns the position before that entry, and the entry's own in the commands' words.
func (s *site) damage(path string, position uint64) (intact uint64, positions string) {
	s.t.Helper()
	s.withEntry(path, position, func(log *logstore.Log, _ logstore.State, index uint64) error {
		entries, err := log.Entries(index, index+1, 0)
		s.must(err)
		batch, err := record.Describe(entries[0])
		s.must(err)
		intact, positions = batch.First-1, fmt.Sprintf("(positions %d to %d)", batch.First, batch.Last())
		extent, err := log.Locate(index)
		s.must(err)
		return flipBit(filepath.Join(path, extent.File), extent.Offset+extent.Bytes-1)
	})
	return intact, positions
}

// damageBackup is damage for a backup in either format.
func (s *site) damageBackup(dir string, position uint64) (intact uint64, positions string) {
	s.t.Helper()
	if s.oldBackups {
		return s.damage(dir, position)
	}
	path, end, batch := s.locateInBackup(dir, position)
	s.must(flipBit(path, end-1))
	return batch.First - 1, fmt.Sprintf("(positions %d to %d)", batch.First, batch.Last())
}

// locateInBackup returns the object that holds a position, and where in it that batch ends.
func (s *site) locateInBackup(dir string, position uint64) (path string, end int64, batch record.Description) {
	s.t.Helper()
	for part := range s.openBackup(dir).Read(s.context(), func(r *archive.Ref) bool { return r.Through.Position >= position }) {
		path := filepath.Join(dir, part.Name)
		stored, err := os.ReadFile(path)
		s.must(errors.Join(err, part.Err))
		for _, e := range part.Entries {
			if batch, _ := record.Describe(e); batch.Count > 0 && batch.Last() >= position {
				return path, int64(bytes.Index(stored, e.Data) + len(e.Data)), batch
			}
		}
	}
	s.t.Fatalf("the backup lacks position %d", position)
	return "", 0, batch
}

// objectWith returns the positions of the object that holds one, in the commands' words.
func (s *site) objectWith(dir string, position uint64) string {
	s.t.Helper()
	for part := range s.openBackup(dir).Read(s.context(), func(r *archive.Ref) bool { return r.Through.Position >= position }) {
		return fmt.Sprintf("positions %d to %d", part.After.Position+1, part.Through.Position)
	}
	s.t.Fatalf("the backup lacks position %d", position)
	return ""
}

func (s *site) openBackup(path string) *archive.Archive {
	s.t.Helper()
	dir, err := disk.OpenDirToRead(path)
	s.must(err)
	a, err := backup.FolderAt(dir, path).Open(s.context())
	s.must(errors.Join(err, dir.Close()))
	return a
}

// spoilSignature changes a record's signature under a good checksum, as a bug would.
func (s *site) spoilSignature(path string, position uint64) {
	s.t.Helper()
	s.withEntry(path, position, func(log *logstore.Log, stored logstore.State, index uint64) error {
		entries, err := log.Entries(index, log.Last().Index+1, 1<<30)
		if err != nil {
			return err
		}
		batch, err := record.Open(entries[0])
		s.must(err)
		records, err := batch.Records()
		s.must(err)
		records.At(position).Signature[0] ^= 1
		return log.Append(entries, stored)
	})
}

// files lists at least one file.
func (s *site) files(path, pattern string) []string {
	s.t.Helper()
	names, err := filepath.Glob(filepath.Join(path, pattern))
	if s.must(err); len(names) == 0 {
		s.t.Fatalf("%s holds no %s", path, pattern)
	}
	return names
}

func (s *site) copyOf(path string) string {
	s.t.Helper()
	copied := filepath.Join(s.t.TempDir(), "copy")
	s.must(os.CopyFS(copied, os.DirFS(path)))
	return copied
}

func flipBit(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err = file.ReadAt(b[:], offset); err == nil {
		b[0] ^= 1
		_, err = file.WriteAt(b[:], offset)
	}
	return errors.Join(err, file.Close())
}

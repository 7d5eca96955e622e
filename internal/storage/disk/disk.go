// Package disk is the only way in which a validator touches its data folder,
// so that tests can slow the disk, fill it or cut its power.
package disk

import (
	"errors"
	"io"
	"syscall"
	"time"
)

// ErrFolderSync reports a failed SyncDir. Every later one fails too, until the folder is opened again.
var ErrFolderSync = errors.New("the data folder could not be synced")

// IsFull reports whether err says that the disk, or a quota on it, is full.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// FS is one flat folder. Names hold no separators. A missing file is
// fs.ErrNotExist and a full disk is syscall.ENOSPC, by errors.Is.
// All methods, and those of File, are safe for concurrent use.
type FS interface {
	// Create makes a new, empty file, in place of any of that name.
	Create(name string) (File, error)
	// Open opens a file for reading and writing.
	Open(name string) (File, error)
	// OpenUncached opens a file for reads that reach the drive. Their size, offset
	// and address must be multiples of 4,096.
	OpenUncached(name string) (File, error)
	Remove(name string) error
	// Rename replaces any file called to, atomically.
	Rename(from, to string) error
	// List returns the names of the files, sorted.
	List() ([]string, error)
	// SyncDir makes the creations, removals and renames so far durable.
	SyncDir() error
	// Free is how many more bytes may be written.
	Free() (int64, error)
	// Pause lets time pass between two reads. A simulated disk need not sleep.
	Pause(time.Duration)
}

// Snapshotter is an FS that can tell what its file system's snapshots keep.
type Snapshotter interface {
	// SnapshotsNamedBlocks reports whether a snapshot keeps the allocated blocks of each file with a name, and of no other.
	SnapshotsNamedBlocks() bool
}

// File is an open file. It stays readable after its name is removed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Allocate gives an empty file so many zero bytes, which take up space without
	// being written. Some file systems fail with errors.ErrUnsupported.
	Allocate(size int64) error
	// Sync makes the file's bytes and size durable, but not its name.
	Sync() error
	// DropStalePages makes the next read of a range give what the drive holds, if the page cache holds something else.
	DropStalePages(offset, length int64)
	// Born is when the file was created, which on Linux no copy of a file
	// preserves. It is the zero time on a file system that does not record it.
	Born() (time.Time, error)
}

// WithFile calls use with an open file and its size, and then closes the file.
func WithFile(fs Drive, name string, use func(f File, size int64) error) error {
	f, err := fs.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return err
	}
	return use(f, size)
}

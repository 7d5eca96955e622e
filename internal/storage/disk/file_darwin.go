package disk

import (
	"time"

	"golang.org/x/sys/unix"
)

// Sync is os.File's, which on macOS is F_FULLFSYNC. A plain fsync there would
// leave the bytes in the drive's cache; Go settles for one only on a mount that refuses the other.
func (f osFile) Sync() error { return f.File.Sync() }

// Allocate sets the size too, since F_PREALLOCATE leaves it as it was.
func (f osFile) Allocate(size int64) error {
	store := unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: size}
	err := withDescriptor(f.File, "preallocate", func(fd int) error { return unix.FcntlFstore(uintptr(fd), unix.F_PREALLOCATE, &store) })
	if err != nil {
		return err
	}
	return f.Truncate(size)
}

func (f osFile) Born() (time.Time, error) {
	var stat unix.Stat_t
	if err := withDescriptor(f.File, "fstat", func(fd int) error { return unix.Fstat(fd, &stat) }); err != nil {
		return time.Time{}, err
	}
	return time.Unix(stat.Btim.Unix()), nil
}

func availableBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bavail * uint64(stat.Bsize)) }

func stopReadAhead(fd int) error {
	_, err := unix.FcntlInt(uintptr(fd), unix.F_RDAHEAD, 0)
	return err
}

// bypassCache is the most that macOS offers. It may still answer from pages that it has.
func bypassCache(f osFile) (File, error) {
	return f, withDescriptor(f.File, "bypass the page cache", func(fd int) error {
		_, err := unix.FcntlInt(uintptr(fd), unix.F_NOCACHE, 1)
		return err
	})
}

// DropStalePages does nothing, since no read on macOS is sure to pass the page cache.
func (osFile) DropStalePages(int64, int64) {}

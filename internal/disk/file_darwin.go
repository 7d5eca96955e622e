package disk

import (
	"time"

	"golang.org/x/sys/unix"
)

// Sync is os.File's, which on macOS is F_FULLFSYNC. A plain fsync there would
// leave the bytes in the drive's cache.
func (f osFile) Sync() error { return f.File.Sync() }

func (f osFile) Born() (time.Time, error) {
	var stat unix.Stat_t
	if err := withDescriptor(f.File, "fstat", func(fd int) error { return unix.Fstat(fd, &stat) }); err != nil {
		return time.Time{}, err
	}
	return time.Unix(stat.Btim.Unix()), nil
}

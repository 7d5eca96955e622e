package disk

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/storage/disk/blocking"
)

// Sync leaves out the modification time, which nothing reads.
func (f osFile) Sync() error { return withDescriptor(f.File, "fdatasync", blocking.Fdatasync) }

func (f osFile) Allocate(size int64) error {
	return withDescriptor(f.File, "fallocate", func(fd int) error { return unix.Fallocate(fd, 0, 0, size) })
}

func (f osFile) Born() (time.Time, error) {
	var stat unix.Statx_t
	err := withDescriptor(f.File, "statx", func(fd int) error {
		return unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat)
	})
	// Old kernels lack statx, and old container runtimes forbid it.
	if err != nil && !errors.Is(err, unix.ENOSYS) && !errors.Is(err, unix.EPERM) {
		return time.Time{}, err
	}
	if stat.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}, nil
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)), nil
}

// availableBytes counts in fragments. Bsize is only the best size for a transfer,
// which on a folder shared with a virtual machine can be far larger.
func availableBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bavail * uint64(stat.Frsize)) }

func stopReadAhead(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) }

// SnapshotsNamedBlocks implements Snapshotter. Btrfs drops the open files that have no names from each new snapshot.
func (d *Dir) SnapshotsNamedBlocks() bool {
	var stat unix.Statfs_t
	err := withDescriptor(d.folder, "statfs", func(fd int) error { return unix.Fstatfs(fd, &stat) })
	return err == nil && uint32(stat.Type) == unix.BTRFS_SUPER_MAGIC
}

package marker

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// MountOf is a number that changes whenever the file system of a folder is mounted anew, or zero if nothing shows that.
// A mount's own ID would change with each container too. But the kernel makes one folder in sysfs for as
// long as a file system is mounted anywhere, and gives no two folders there the same inode number.
func MountOf(folder string) uint64 {
	var stat unix.Stat_t
	if unix.Stat(folder, &stat) != nil {
		return 0
	}
	device := fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	pattern := "/sys/class/bdi/" + device // NFS and FUSE
	if block, err := os.Readlink("/sys/dev/block/" + device); err == nil {
		pattern = "/sys/fs/*/" + filepath.Base(block) // ext4 and XFS
	}
	if found, _ := filepath.Glob(pattern); len(found) == 0 || unix.Lstat(found[0], &stat) != nil {
		return 0
	}
	return stat.Ino
}

package marker

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const sharedMemory = "/dev/shm"

func userFolder() (string, error) {
	return fmt.Sprintf("%s/weir-%d", sharedMemory, os.Geteuid()), checkInMemory(sharedMemory)
}

func checkInMemory(folder string) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(folder, &stat); err != nil {
		return &os.PathError{Op: "statfs", Path: folder, Err: err}
	}
	if kind := uint32(stat.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("%s is not on tmpfs, so a snapshot could bring back an old marker with an old data folder", folder)
	}
	return nil
}

// uptimeClock runs on while the host is suspended.
const uptimeClock = unix.CLOCK_BOOTTIME

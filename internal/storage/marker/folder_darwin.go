package marker

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// userFolder is on disk, since macOS mounts no tmpfs. Only a reboot can take the
// system's own volume back to a snapshot, and each boot has a folder of its own.
func userFolder() (string, error) {
	boot, err := unix.Sysctl("kern.bootsessionuuid")
	return fmt.Sprintf("/private/tmp/weir-%d-%s", os.Geteuid(), boot), err
}

func checkInMemory(folder string) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(folder, &stat); err != nil {
		return &os.PathError{Op: "statfs", Path: folder, Err: err}
	}
	if unix.ByteSliceToString(stat.Fstypename[:]) != "tmpfs" {
		return fmt.Errorf("%s is not on tmpfs, so a snapshot could bring back an old marker with an old data folder; on macOS, leave the key out", folder)
	}
	return nil
}

// uptimeClock runs on while the host sleeps.
const uptimeClock = unix.CLOCK_MONOTONIC

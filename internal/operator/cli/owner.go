package cli

import (
	"os"
	"path/filepath"
	"syscall"

	"github.com/weirlog/weir/internal/storage/disk"
)

// CheckOwner keeps root from making private files in a data folder whose validator runs as another user.
// That is the owner of its lock, or else of the nearest folder that exists.
func CheckOwner(data string) error {
	path, err := filepath.Abs(filepath.Join(data, disk.LockName))
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		var info syscall.Stat_t
		if syscall.Stat(path, &info) != nil {
			continue
		}
		if info.Uid == 0 {
			break
		}
		return Usagef("%s belongs to user %d, whose validator could not read root's files; run this as that user, with `runuser -u NAME --`, "+
			"or give the data folder to root if the validator runs as root", path, info.Uid)
	}
	return nil
}

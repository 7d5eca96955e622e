package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SyncVolume is SyncTree for a folder with too many files to open. It also waits for all else on that file system.
func SyncVolume(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(withDescriptor(folder, "sync the file system of", unix.Syncfs), folder.Close())
}

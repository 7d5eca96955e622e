package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// obeySyncfs are the file systems that are known to make all durable at a syncfs. Others may
// just report success: Linux passes it on to no ordinary FUSE server, though it does each fsync.
var obeySyncfs = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}

// SyncVolume is SyncEach for a folder with many files. Where it can, it syncs their whole file system instead of opening each.
func SyncVolume(path string, synced func()) error {
	return syncVolume(path, func(path string) error { return SyncEach(path, synced) })
}

func syncVolume(path string, syncEach func(path string) error) error {
	var stat unix.Statfs_t
	if unix.Statfs(path, &stat) != nil || !slices.Contains(obeySyncfs, uint32(stat.Type)) || !allOnOneDevice(path) {
		return syncEach(path)
	}
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(withDescriptor(folder, "sync the file system of", unix.Syncfs), folder.Close())
}

// allOnOneDevice reports whether no other volume is mounted inside a folder.
func allOnOneDevice(path string) bool {
	return fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && !onOneDevice(path, filepath.Join(path, name)) {
			return unix.EXDEV
		}
		return unlessUnreadable(err)
	}) == nil
}

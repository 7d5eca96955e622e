package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// syncsAtOnce lets the drive answer many syncs with one flush of its cache.
const syncsAtOnce = 16

// SyncTree makes all that is in the folder at path durable, with its subfolders and its own name.
// mv, cp and rsync do not sync, so files that read well may not be on the disk yet.
func SyncTree(path string) error { return SyncEach(path, func() {}) }

// SyncEach is SyncTree, and calls synced after each file, from any goroutine.
func SyncEach(path string, synced func()) error {
	sync := func(f *os.File) error {
		defer synced()
		return f.Sync()
	}
	if err := syncTree(path, sync); err != nil {
		return fmt.Errorf("sync the folder %s: %w", path, err)
	}
	return nil
}

func syncTree(path string, sync func(*os.File) error) error {
	root, err := filepath.Abs(path)
	if err == nil {
		root, err = filepath.EvalSymlinks(root)
	}
	if err != nil {
		return err
	}
	var syncs errgroup.Group
	syncs.SetLimit(syncsAtOnce)
	err = filepath.WalkDir(root, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != root && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir // a file system may show its read-only snapshots there
		}
		if err == nil {
			syncs.Go(func() error { return syncPath(name, sync) })
		}
		return unlessUnreadable(err)
	})
	// The folders above may be as new, but they may also be closed to us, or read-only.
	for below := root; below != filepath.Dir(below); below = filepath.Dir(below) {
		if !onOneDevice(root, filepath.Dir(below)) {
			break
		}
		syncs.Go(func() error {
			_ = syncPath(filepath.Dir(below), sync)
			return nil
		})
	}
	return errors.Join(err, syncs.Wait())
}

func onOneDevice(a, b string) bool {
	var first, second unix.Stat_t
	return unix.Stat(a, &first) == nil && unix.Stat(b, &second) == nil && first.Dev == second.Dev
}

func syncPath(path string, sync func(*os.File) error) error {
	if info, err := os.Stat(path); err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return unlessUnreadable(err)
	}
	f, err := os.Open(path)
	if err != nil {
		return unlessUnreadable(err)
	}
	return errors.Join(sync(f), f.Close())
}

// unlessUnreadable passes over what cannot be opened, such as lost+found or a damaged
// file. Nobody can come to rely on it, and its reader knows what to do about it.
func unlessUnreadable(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EIO) {
		return nil
	}
	return err
}

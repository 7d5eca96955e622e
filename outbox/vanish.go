package outbox

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// watchedFS remembers the write-ahead log that the store is appending to. An open
// file goes on taking writes and syncs after it has been deleted or moved, and all of
// them would be gone at the next start.
type watchedFS struct {
	vfs.FS
	log atomic.Pointer[placedFile]
}

type placedFile struct {
	path  string
	inode uint64
}

func (w *watchedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.FS.Create(path, category)
	return w.note(path, file, err)
}

func (w *watchedFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.FS.ReuseForWrite(oldPath, path, category)
	return w.note(path, file, err)
}

func (w *watchedFS) Unwrap() vfs.FS { return w.FS }

func (w *watchedFS) note(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(path, ".log") {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	w.log.Store(&placedFile{path, inodeOf(info)})
	return file, nil
}

// check fails unless the next start would find the write-ahead log.
func (w *watchedFS) check() error {
	log := w.log.Load()
	info, err := w.Stat(log.path)
	if w.log.Load() != log { // the store has just begun another, and may have removed this one
		return w.check()
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && inodeOf(info) != log.inode {
		return fmt.Errorf("%s or its folder was deleted, moved or replaced while the outbox was running", log.path)
	}
	return err
}

// inodeOf is zero on a file system that has none.
func inodeOf(info fs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino
	}
	return 0
}

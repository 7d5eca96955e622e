package outbox

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sweepEvery bounds how late a deletion is found that the folder's coarse timestamp hides.
const sweepEvery = time.Second

// watchedFS remembers the files that the store needs at its next start. An open file goes
// on taking writes and syncs after it has been deleted or moved, and all of them would be gone.
type watchedFS struct {
	vfs.FS
	log atomic.Pointer[placedFile] // the write-ahead log that is being appended to

	mu sync.Mutex
	// needed holds paths. One is added after its file is made, and dropped before that is removed.
	needed map[string]bool

	// The folder's timestamp at the last sweep, and when that was. Only check uses them.
	sweptStamp, sweptAt time.Time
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
	w.forget(oldPath)
	file, err := w.FS.ReuseForWrite(oldPath, path, category)
	return w.note(path, file, err)
}

func (w *watchedFS) Remove(path string) error {
	w.forget(path)
	return w.FS.Remove(path)
}

func (w *watchedFS) Unwrap() vfs.FS { return w.FS }

func (w *watchedFS) note(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	if err := w.need(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if !strings.HasSuffix(path, ".log") {
		return file, nil
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	w.log.Store(&placedFile{path, inodeOf(info)})
	return file, nil
}

// need takes a new file. The store makes its first as it opens, so those that it found are added then.
func (w *watchedFS) need(path string) (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	names := []string{w.PathBase(path)}
	if w.needed == nil {
		w.needed = map[string]bool{}
		names, err = w.List(w.PathDir(path))
	}
	for _, name := range names {
		if neededName.MatchString(name) {
			w.needed[w.PathJoin(w.PathDir(path), name)] = true
		}
	}
	return err
}

// neededName matches Pebble's tables, write-ahead logs, manifests and markers. It renames none of those.
var neededName = regexp.MustCompile(`^(\d+\.(sst|log)|MANIFEST-\d+|marker\..*)$`)

func (w *watchedFS) forget(path string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.needed, path)
}

func errVanished(path string) error {
	return fmt.Errorf("%s or its folder was deleted, moved or replaced while the outbox was running", path)
}

// check fails unless the next start would find all its files.
func (w *watchedFS) check() error {
	log := w.log.Load()
	info, err := w.Stat(log.path)
	if w.log.Load() != log { // the store has just begun another, and may have removed this one
		return w.check()
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && inodeOf(info) != log.inode {
		return errVanished(log.path)
	}
	if err != nil {
		return err
	}
	return w.sweep(w.PathDir(log.path))
}

// sweep lists the folder only if that may have changed, since a full outbox has thousands of files.
func (w *watchedFS) sweep(dir string) error {
	info, err := w.Stat(dir)
	if err != nil || info.ModTime().Equal(w.sweptStamp) && time.Since(w.sweptAt) < sweepEvery {
		return err
	}
	w.sweptStamp, w.sweptAt = info.ModTime(), time.Now()

	w.mu.Lock()
	defer w.mu.Unlock()
	names, err := w.List(dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for path := range w.needed {
		if _, found := slices.BinarySearch(names, w.PathBase(path)); !found {
			return errVanished(path)
		}
	}
	return nil
}

// inodeOf is zero on a file system that has none.
func inodeOf(info fs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino
	}
	return 0
}

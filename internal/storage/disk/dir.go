package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/base/atomicfile"
)

// Dir is a folder of the operating system. Only one Dir at a time, in any
// process, can have a folder open, unless they all only read.
type Dir struct {
	path   string
	folder *os.File
	lock   *os.File // nil for a reader that found no such file
	// readOnly refuses every change, and asks the system for no right to make one.
	readOnly bool

	syncing sync.Mutex
	syncErr error
}

// OpenDir locks the folder at path, after making it if it is missing, and syncs all that is in it.
func OpenDir(path string) (*Dir, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if err := makeDurably(path); err != nil {
		return nil, fmt.Errorf("make data folder: %w", err)
	}
	d, err := lock(path, unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	if err := SyncTree(path); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// OpenDirToRead locks the folder at path against writers only.
func OpenDirToRead(path string) (*Dir, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	return lock(path, unix.LOCK_SH)
}

// PeekDir is for a look at a small file, beside any writer. It locks nothing and must not be closed. It returns nil if there is no such folder.
func PeekDir(path string) (*Dir, error) {
	if _, err := os.Stat(path + "/."); errors.Is(err, fs.ErrNotExist) { // the dot makes a plain file fail
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &Dir{path: path, readOnly: true}, nil
}

// makeDurably makes path and its missing parents, and syncs each new name.
func makeDurably(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDurably(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return atomicfile.SyncName(path)
}

// CheckName refuses a name that is not that of a file in a flat folder. Names
// can come from peers, so none may lead outside.
func CheckName(name string) error {
	if name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00") {
		return fmt.Errorf("file name %q: %w", name, fs.ErrInvalid)
	}
	return nil
}

// Create implements FS. It unlinks a file of that name instead of truncating
// it, so that its readers are undisturbed and the birth time is new.
func (d *Dir) Create(name string) (File, error) {
	if err := d.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return d.open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

// Open implements FS.
func (d *Dir) Open(name string) (File, error) {
	if d.readOnly {
		return d.open(name, os.O_RDONLY)
	}
	return d.open(name, os.O_RDWR)
}

// OpenUncached implements FS.
func (d *Dir) OpenUncached(name string) (File, error) {
	return uncached(d.open(name, os.O_RDONLY))
}

// uncached has a file that has just been opened bypass the page cache.
func uncached(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	if f, err = bypassCache(f.(osFile)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Pause implements FS.
func (d *Dir) Pause(length time.Duration) { time.Sleep(length) }

func (d *Dir) open(name string, flags int) (File, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	return openFile(filepath.Join(d.path, name), flags)
}

func (d *Dir) checkChange(name string) error {
	if d.readOnly {
		return &fs.PathError{Op: "change", Path: filepath.Join(d.path, name), Err: unix.EROFS}
	}
	return CheckName(name)
}

// Remove implements FS.
func (d *Dir) Remove(name string) error {
	if err := d.checkChange(name); err != nil {
		return err
	}
	return os.Remove(filepath.Join(d.path, name))
}

// Rename implements FS.
func (d *Dir) Rename(from, to string) error {
	if err := errors.Join(d.checkChange(from), CheckName(to)); err != nil {
		return err
	}
	return os.Rename(filepath.Join(d.path, from), filepath.Join(d.path, to))
}

// List implements FS. It leaves out the lock, and subfolders such as lost+found.
func (d *Dir) List() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return nil, err
	}
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if !entry.IsDir() && entry.Name() != LockName {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

// SyncDir implements FS. Linux reports a lost write to one sync only, which may be
// another caller's. So syncs take turns, and after a failure they all fail.
func (d *Dir) SyncDir() error {
	d.syncing.Lock()
	defer d.syncing.Unlock()
	if d.syncErr == nil && !d.readOnly {
		if err := d.folder.Sync(); err != nil {
			d.syncErr = fmt.Errorf("%w: %w", ErrFolderSync, err)
		}
	}
	return d.syncErr
}

// Free implements FS.
func (d *Dir) Free() (int64, error) {
	var stat unix.Statfs_t
	if err := withDescriptor(d.folder, "statfs", func(fd int) error { return unix.Fstatfs(fd, &stat) }); err != nil {
		return 0, err
	}
	return availableBytes(&stat), nil
}

// osFile is a File. Each system adds its own Sync, Allocate and Born.
type osFile struct{ *os.File }

func openFile(path string, flags int) (File, error) {
	f, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	// Every reader sizes its own reads. Left to guess, the kernel takes two
	// neighbouring blocks for the start of a scan, and reads up to megabytes more.
	if err := withDescriptor(f, "turn off read-ahead", stopReadAhead); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return osFile{f}, nil
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// withDescriptor makes a system call on f, again if a signal interrupts it.
func withDescriptor(f *os.File, op string, call func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error = unix.EINTR
	err = raw.Control(func(fd uintptr) {
		for errors.Is(callErr, unix.EINTR) {
			callErr = call(int(fd))
		}
	})
	if err == nil {
		err = callErr
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: f.Name(), Err: err}
	}
	return nil
}

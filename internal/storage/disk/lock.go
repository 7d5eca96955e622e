package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// LockName is the file that carries a folder's lock. Dir.List leaves it out.
const LockName = "weir.lock"

// ErrLocked reports a folder that another Dir has open.
var ErrLocked = errors.New("in use by another process")

// lock takes two locks. Linux passes only that of a regular file to a network file system, and
// so to other hosts. That of the folder is the only one that release 0.3.0 and earlier ones know.
func lock(path string, how int) (*Dir, error) {
	folder, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, fmt.Errorf("open data folder: %w", err)
	}
	d := &Dir{path: path, folder: folder, readOnly: how == unix.LOCK_SH}
	if err = flock(folder, how); err == nil {
		err = d.lockFile(how)
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("data folder %s: %w", path, ErrLocked)
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Dir) lockFile(how int) (err error) {
	flags := os.O_RDWR | os.O_CREATE // NFS gives an exclusive lock only to a writer
	if d.readOnly {
		flags = os.O_RDONLY
	}
	d.lock, err = os.OpenFile(filepath.Join(d.path, LockName), flags, 0o600)
	if d.readOnly && errors.Is(err, fs.ErrNotExist) {
		return nil // No writer holds it, and a reader changes nothing.
	}
	if err != nil {
		return fmt.Errorf("lock data folder: %w", err)
	}
	return flock(d.lock, how)
}

func flock(f *os.File, how int) error {
	return withDescriptor(f, "lock", func(fd int) error { return unix.Flock(fd, how|unix.LOCK_NB) })
}

// Close releases the folder. Open files stay usable.
func (d *Dir) Close() (err error) {
	for _, f := range []*os.File{d.lock, d.folder} {
		if f != nil {
			// A child that is being started shares the descriptor, and closing ours would leave it the lock.
			err = errors.Join(err, flock(f, unix.LOCK_UN), f.Close())
		}
	}
	return err
}

package disk

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// WriterLockName is the file that keeps a SharedDir to one writer.
const WriterLockName = "writer.lock"

// SharedDir is a folder that one writer changes while others read it.
type SharedDir struct {
	*Dir
	writer *os.File
	holder *Holder
}

// OpenDirBesideReaders locks the folder at path against other writers only, after making it if it is missing,
// and syncs all that is in it.
func OpenDirBesideReaders(path string) (*SharedDir, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		err = makeDurably(path)
	}
	if err != nil {
		return nil, fmt.Errorf("make folder: %w", err)
	}
	folder, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	d := &SharedDir{Dir: &Dir{path: path, folder: folder}}
	if err = errors.Join(flock(folder, unix.LOCK_SH), d.lockFile(unix.LOCK_SH)); err == nil {
		d.writer, err = os.OpenFile(filepath.Join(path, WriterLockName), os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err == nil {
		err = flock(d.writer, unix.LOCK_EX)
	}
	if err == nil {
		d.holder, err = HoldIfRemote(path)
	}
	if err == nil {
		err = SyncTree(path)
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	if errors.Is(err, ErrLocked) {
		err = fmt.Errorf("folder %s: %w", path, err)
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Held fails once a writer on another host may have taken the folder.
func (d *SharedDir) Held() error { return d.holder.Check() }

// Rename succeeds only if any later writer will find the file under its new name.
func (d *SharedDir) Rename(from, to string) error {
	if err := d.Held(); err != nil {
		return err
	}
	return cmp.Or(d.Dir.Rename(from, to), d.Held())
}

// Remove leaves a later writer's files alone.
func (d *SharedDir) Remove(name string) error {
	if err := d.Held(); err != nil {
		return err
	}
	return d.Dir.Remove(name)
}

// HasReaders holds off new readers for the few microseconds that it takes.
func (d *SharedDir) HasReaders() bool {
	var held error
	for _, f := range []*os.File{d.folder, d.lock} {
		held = errors.Join(held, flock(f, unix.LOCK_EX), flock(f, unix.LOCK_SH))
	}
	return held != nil
}

// Close releases the folder.
func (d *SharedDir) Close() error {
	err := d.holder.Release()
	if d.writer != nil {
		err = errors.Join(err, flock(d.writer, unix.LOCK_UN), d.writer.Close())
	}
	return errors.Join(err, d.Dir.Close())
}

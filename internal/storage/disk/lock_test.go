package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// Between its fork and its exec, a child holds a copy of every descriptor.
func TestCloseReleasesAFolderWhoseDescriptorIsShared(t *testing.T) {
	path := t.TempDir()
	for range 2 {
		d, err := OpenDir(path)
		if err != nil {
			t.Fatal(err)
		}
		shared, err := unix.Dup(int(d.folder.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(shared) })
		if err := d.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

// Another host sees only the lock of the file, and an earlier release only that of the folder.
func TestEitherLockKeepsOthersOut(t *testing.T) {
	for _, name := range []string{LockName, "."} {
		path := t.TempDir()
		d, err := OpenDir(path)
		if err != nil {
			t.Fatal(err)
		}
		other, err := os.Open(filepath.Join(path, name))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = other.Close() })
		if err := flock(other, unix.LOCK_SH); !errors.Is(err, unix.EWOULDBLOCK) {
			t.Fatalf("a lock of %q in an open folder gave %v", name, err)
		}
		if err := errors.Join(d.Close(), flock(other, unix.LOCK_EX)); err != nil {
			t.Fatal(err)
		}
		for _, open := range []func(string) (*Dir, error){OpenDir, OpenDirToRead} {
			if _, err := open(path); !errors.Is(err, ErrLocked) {
				t.Fatalf("with %q locked, opening the folder gave %v", name, err)
			}
		}
	}
}

func TestTheLossOfTheLockIsNoticed(t *testing.T) {
	path := t.TempDir()
	d, err := OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	w, err := Watch(d, func(string) bool { return false })
	if err := errors.Join(err, os.Remove(filepath.Join(path, LockName))); err != nil {
		t.Fatal(err)
	}
	if err := w.Check(); !errors.Is(err, ErrVanished) {
		t.Fatalf("the check gave %v", err)
	}
}

package disk

import (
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

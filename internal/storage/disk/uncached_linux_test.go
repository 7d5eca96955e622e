package disk

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAPageThatCannotBeDroppedIsNoReadOfTheDrive(t *testing.T) {
	d, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if err := WriteChecked(d, "file", []byte("kept")); err != nil {
		t.Fatal(err)
	}
	f, err := d.Open("file")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	// A page that is mapped stays in the cache, as one does that the file system's journal holds.
	page, err := unix.Mmap(int(f.(osFile).Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		t.Fatal(err)
	}
	_, err = uncachedFile{osFile: f.(osFile)}.ReadAt(alignedBlock(), 0)
	if !errors.Is(err, errCached) {
		t.Errorf("the read gave %v", err)
	}
	if err := unix.Munmap(page); err != nil {
		t.Fatal(err)
	}
}

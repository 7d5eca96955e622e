package disk

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	if free := availableBytes(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Bavail: 10}); free != 40960 {
		t.Fatalf("%d bytes are free", free)
	}
}

func TestAFailedSyncOfTheFolderIsFinal(t *testing.T) {
	d, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	reader, writer, err := os.Pipe() // No pipe can be synced.
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()

	folder := d.folder
	d.folder = writer
	first := d.SyncDir()
	d.folder = folder
	if second := d.SyncDir(); first == nil || second == nil {
		t.Fatalf("one sync gave %v, and the next %v", first, second)
	}
}

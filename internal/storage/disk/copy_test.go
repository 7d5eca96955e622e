package disk_test

import (
	"bytes"
	"errors"
	"io"
	"math"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func TestACopyGoesAroundBadSectorsAndStopsAtAnOutage(t *testing.T) {
	const size = 1<<20 + 3*memdisk.SectorBytes + 5
	d, want := memdisk.New(), bytes.Repeat([]byte{7}, size)
	f, err := d.Create("file")
	if err != nil {
		t.Fatal(err)
	}
	_, err = f.WriteAt(want, 0)
	for _, at := range []int{memdisk.SectorBytes, size - 5} {
		err = errors.Join(err, f.Sync(), d.SpoilSector("file", int64(at)))
		clear(want[at:min(at+memdisk.SectorBytes, size)])
	}
	if err != nil {
		t.Fatal(err)
	}
	var got bytes.Buffer
	if err := disk.Copy(t.Context(), d, "file", &got); !disk.IsUnreadable(err) || !bytes.Equal(got.Bytes(), want) {
		t.Fatalf("the copy gave %d of %d bytes, and %v", got.Len(), size, err)
	}
	d.FailReads(0, math.MaxInt)
	if err := disk.Copy(t.Context(), d, "file", io.Discard); !errors.Is(err, disk.ErrOutage) || disk.IsUnreadable(err) {
		t.Fatalf("an outage gave %v", err)
	}
}

// longestWrite notes how much a copy did with no sign of life.
type longestWrite int

func (w *longestWrite) Write(p []byte) (int, error) {
	*w = max(*w, longestWrite(len(p)))
	return len(p), nil
}

func TestACopyShowsProgressAtEachBadSector(t *testing.T) {
	d := memdisk.New()
	err := disk.WriteChecked(d, "file", bytes.Repeat([]byte{7}, 4*memdisk.SectorBytes))
	if err := errors.Join(err, d.SpoilSector("file", memdisk.SectorBytes), d.SpoilSector("file", 2*memdisk.SectorBytes)); err != nil {
		t.Fatal(err)
	}
	var longest longestWrite
	if err := disk.Copy(t.Context(), d, "file", &longest); !disk.IsUnreadable(err) || longest != memdisk.SectorBytes {
		t.Fatalf("the copy wrote %d bytes at once, and gave %v", longest, err)
	}
}

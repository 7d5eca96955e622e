package disk_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func twoFiles(t *testing.T, fs disk.FS) {
	for _, name := range []string{"other", "wanted"} {
		if err := disk.WriteChecked(fs, name, []byte("kept")); err != nil {
			t.Fatal(err)
		}
	}
}

func TestACachedFileDoesNotMakeAnOutageDamage(t *testing.T) {
	d := memdisk.New()
	twoFiles(t, d)
	d.DropCache("wanted")
	d.FailReads(0, math.MaxInt)
	if _, err := disk.ReadChecked(d, "wanted"); !errors.Is(err, disk.ErrOutage) || errors.Is(err, disk.ErrDamaged) || disk.IsUnreadable(err) {
		t.Fatalf("the read gave %v", err)
	}
}

// flaky fails a share of all reads, as a disk with one broken path does.
type flaky struct {
	disk.FS
	fails func() bool
}

type flakyFile struct {
	disk.File
	fails func() bool
}

func (d flaky) OpenUncached(name string) (disk.File, error) {
	f, err := d.FS.OpenUncached(name)
	return flakyFile{f, d.fails}, err
}

func (d flaky) Open(name string) (disk.File, error) { return d.OpenUncached(name) }

func (f flakyFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fails() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestADiskThatFailsSomeReadsHasNoDamage(t *testing.T) {
	d, random := memdisk.New(), rand.New(rand.NewPCG(1, 2))
	twoFiles(t, d)
	for range 10000 {
		share := random.Float64()
		if _, err := disk.ReadChecked(flaky{d, func() bool { return random.Float64() < share }}, "wanted"); errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("with %.2f of the reads failing: %v", share, err)
		}
	}
}

func TestALastingBadSectorIsDamage(t *testing.T) {
	d := memdisk.New()
	twoFiles(t, d)
	if err := d.SpoilSector("wanted", 0); err != nil {
		t.Fatal(err)
	}
	if _, err := disk.ReadChecked(d, "wanted"); !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("the read gave %v", err)
	}
}

func TestARealFolderCanShowThatItsDriveWorks(t *testing.T) {
	d, err := disk.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	twoFiles(t, d)
	if _, err := disk.ReadAt(d, flakyFile{nil, func() bool { return true }}, make([]byte, 1), 0); !disk.IsUnreadable(err) {
		t.Fatalf("the read gave %v", err)
	}
}

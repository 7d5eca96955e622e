package disk_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/labdisk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDir(t *testing.T, path string) *disk.Dir {
	t.Helper()
	d, err := disk.OpenDir(path)
	check(t, err)
	t.Cleanup(func() { d.Close() })
	return d
}

// The tests of other packages trust the stand-ins to behave as a real folder does.
func TestEveryFSKeepsTheContract(t *testing.T) {
	lab, err := labdisk.Wrap(openDir(t, t.TempDir()), filepath.Join(t.TempDir(), "journal"))
	check(t, err)
	defer lab.Close()
	for name, folder := range map[string]disk.FS{"real": openDir(t, t.TempDir()), "memory": memdisk.New(), "lab": lab} {
		t.Run(name, func(t *testing.T) {
			checkAllocate(t, folder)
			checkFiles(t, folder)
			checkNames(t, folder)
		})
	}
}

func checkAllocate(t *testing.T, folder disk.FS) {
	f, err := folder.Create("space")
	check(t, err)
	check(t, f.Allocate(5000))
	content := bytes.Repeat([]byte{1}, 5001)
	if n, err := f.ReadAt(content, 0); !errors.Is(err, io.EOF) || !bytes.Equal(content[:n], make([]byte, 5000)) {
		t.Fatalf("an allocated file gave %d bytes, not 5000 zeros: %v", n, err)
	}
	check(t, errors.Join(f.Close(), folder.Remove("space")))
}

func checkFiles(t *testing.T, folder disk.FS) {
	f, err := folder.Create("b")
	check(t, err)
	_, err = f.WriteAt([]byte("hello"), 2)
	check(t, errors.Join(err, f.Truncate(6), f.Sync()))
	born, err := f.Born()
	check(t, errors.Join(err, folder.Rename("b", "c"), folder.SyncDir()))

	again, err := folder.Open("c")
	check(t, err)
	if stillBorn, err := again.Born(); err != nil || !stillBorn.Equal(born) {
		t.Errorf("a rename changed the birth time from %v to %v: %v", born, stillBorn, err)
	}
	replacement, err := folder.Create("c")
	check(t, err)
	if size, err := replacement.Size(); err != nil || size != 0 {
		t.Errorf("a new file has %d bytes: %v", size, err)
	}
	p := make([]byte, 10)
	if n, err := again.ReadAt(p, 0); !errors.Is(err, io.EOF) || string(p[:n]) != "\x00\x00hell" {
		t.Errorf("a replaced file reads %q: %v", p[:n], err)
	}
	check(t, errors.Join(f.Close(), again.Close(), replacement.Close()))
	if _, err := f.ReadAt(p, 0); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("reading a closed file: %v", err)
	}
}

func checkNames(t *testing.T, folder disk.FS) {
	check(t, disk.WriteChecked(folder, "a", nil))
	_, openErr := folder.Open("b")
	for _, err := range []error{openErr, folder.Remove("b"), folder.Rename("b", "d")} {
		if !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("using a missing file: %v", err)
		}
	}
	for _, bad := range []string{"", ".", "..", "sub/file"} {
		_, createErr := folder.Create(bad)
		_, openErr := folder.Open(bad)
		for _, err := range []error{createErr, openErr, folder.Remove(bad), folder.Rename("a", bad)} {
			if !errors.Is(err, fs.ErrInvalid) {
				t.Errorf("using the name %q: %v", bad, err)
			}
		}
	}
	if names, err := folder.List(); err != nil || !slices.Equal(names, []string{"a", "c"}) {
		t.Errorf("List() = %q, %v", names, err)
	}
	if free, err := folder.Free(); err != nil || free <= 0 {
		t.Errorf("Free() = %d, %v", free, err)
	}
}

func TestAFolderIsPrivateAndHasOneUser(t *testing.T) {
	path := filepath.Join(t.TempDir(), "parent", "data")
	first := openDir(t, path)
	check(t, disk.WriteChecked(first, "file", nil))
	for name, want := range map[string]fs.FileMode{path: 0o700, filepath.Join(path, "file"): 0o600} {
		info, err := os.Stat(name)
		check(t, err)
		if info.Mode().Perm() != want {
			t.Errorf("%s has mode %v, want %v", name, info.Mode().Perm(), want)
		}
	}
	if _, err := disk.OpenDir(path); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a second OpenDir: %v", err)
	}
	if _, err := disk.OpenDir(filepath.Join(path, "file")); !errors.Is(err, syscall.ENOTDIR) {
		t.Errorf("OpenDir of a file: %v", err)
	}
	check(t, first.Close())
	openDir(t, path)
}

func TestACheckedFileIsOldOrNewAfterAnyCrash(t *testing.T) {
	before, after := bytes.Repeat([]byte("old"), 100), bytes.Repeat([]byte("new"), 200)
	for seed := range uint64(300) {
		d := memdisk.New()
		check(t, disk.WriteChecked(d, "file", before))
		d.CrashAt(1 + int(seed)%(d.Changes()+1))
		writeErr := disk.WriteChecked(d, "file", after)
		d.PowerLoss(rand.New(rand.NewPCG(seed, 0)))
		got, err := disk.ReadChecked(d, "file")
		check(t, err)
		if !bytes.Equal(got, after) && (writeErr == nil || !bytes.Equal(got, before)) {
			t.Fatalf("seed %d: the write gave %v, and the file holds %q", seed, writeErr, got)
		}
	}
}

func TestACheckedFileShowsAnyDamage(t *testing.T) {
	good := memdisk.New()
	check(t, disk.WriteChecked(good, "file", []byte("content")))
	for offset := range good.Used() {
		flipped, short := good.Clone(), good.Clone()
		f, err := short.Open("file")
		check(t, err)
		check(t, errors.Join(f.Truncate(offset), flipped.FlipByte("file", offset, 4)))
		for _, d := range []disk.FS{flipped, short} {
			if _, err := disk.ReadChecked(d, "file"); !errors.Is(err, disk.ErrDamaged) {
				t.Errorf("damage at byte %d: %v", offset, err)
			}
		}
	}
}

func TestACheckedWriteToAFullDiskLeavesNothingBehind(t *testing.T) {
	d := memdisk.New()
	d.SetCapacity(10)
	if err := disk.WriteChecked(d, "file", []byte("content")); !errors.Is(err, syscall.ENOSPC) || d.Used() != 0 {
		t.Fatalf("got %v, with %d bytes used", err, d.Used())
	}
}

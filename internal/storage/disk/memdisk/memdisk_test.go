package memdisk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func write(t *testing.T, f disk.File, offset int64, text string) {
	t.Helper()
	_, err := f.WriteAt([]byte(text), offset)
	check(t, err)
}

func createSynced(t *testing.T, d *Disk, name, text string) disk.File {
	t.Helper()
	f, err := d.Create(name)
	check(t, err)
	write(t, f, 0, text)
	check(t, errors.Join(f.Sync(), d.SyncDir()))
	return f
}

func read(t *testing.T, d *Disk, name string) (text string, born int64) {
	t.Helper()
	f, err := d.Open(name)
	check(t, err)
	data, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<20))
	check(t, err)
	birth, err := f.Born()
	check(t, err)
	return string(data), birth.Unix()
}

func TestPowerLossKeepsWhatWasSyncedAndTearsTheRest(t *testing.T) {
	synced, unsynced := strings.Repeat("s", 100), strings.Repeat("u", 500)
	lose := func(seed uint64) string {
		d := New()
		f := createSynced(t, d, "file", synced)
		write(t, f, 100, unsynced)
		d.PowerLoss(seeded(seed))
		if _, err := f.Size(); !errors.Is(err, ErrCrashed) {
			t.Fatalf("an old handle gave %v", err)
		}
		text, _ := read(t, d, "file")
		return text
	}
	seen := map[string]bool{}
	for seed := range uint64(100) {
		text := lose(seed)
		rest, ok := strings.CutPrefix(text, synced)
		if !ok || text != lose(seed) {
			t.Fatalf("seed %d lost synced bytes, or does not replay: %q", seed, text)
		}
		switch {
		case rest == "":
			seen["none"] = true
		case rest == unsynced:
			seen["all"] = true
		case strings.Contains(rest, "\x00u"):
			seen["hole"] = true
		case !strings.Contains(rest, "\x00"):
			seen["prefix"] = true
		}
	}
	if len(seen) != 4 {
		t.Fatalf("saw only %v", seen)
	}
}

func TestPowerLossKeepsAPrefixOfChangesToNames(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(50) {
		d := New()
		createSynced(t, d, "a", "")
		_, err := d.Create("b")
		check(t, errors.Join(err, d.Rename("a", "c"), d.Remove("b")))
		d.PowerLoss(seeded(seed))
		names, err := d.List()
		check(t, err)
		seen[strings.Join(names, "")] = true
	}
	if got := fmt.Sprint(seen); got != "map[a:true ab:true bc:true c:true]" {
		t.Fatalf("saw %s", got)
	}
}

func TestAFailedSyncLosesItsBytesUnlessTheyAreWrittenAgain(t *testing.T) {
	d := New()
	f := createSynced(t, d, "file", "")
	block := strings.Repeat("x", TearBytes)
	write(t, f, 0, block+block)
	d.FailSyncs(true)
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync: %v", err)
	}
	d.FailSyncs(false)
	write(t, f, TearBytes, block)
	check(t, f.Sync())
	if text, _ := read(t, d, "file"); text != block+block {
		t.Fatalf("before the power loss the file reads %q", text)
	}
	d.PowerLoss(seeded(1))
	if text, _ := read(t, d, "file"); text != string(bytes.Repeat([]byte{0}, TearBytes))+block {
		t.Fatalf("after the power loss the file reads %q", text)
	}
}

func TestCopiesAndBirthTimes(t *testing.T) {
	d := New()
	f := createSynced(t, d, "old", "then")
	_, born := read(t, d, "old")
	clone, copied := d.Clone(), d.Copy()
	write(t, f, 0, "later")
	createSynced(t, d, "new", "newer")
	d.Overwrite(copied)
	for name, c := range map[string]struct {
		disk      *Disk
		sameBirth bool
	}{"Clone": {clone, true}, "Copy": {copied, false}, "Overwrite": {d, true}} {
		if text, birth := read(t, c.disk, "old"); text != "then" || (birth == born) != c.sameBirth {
			t.Errorf("%s gave %q, born at %d for %d", name, text, birth, born)
		}
	}
	if text, _ := read(t, d, "new"); text != "newer" {
		t.Errorf("Overwrite left %q in a newer file", text)
	}
}

func TestAFullDiskTakesPartOfAWrite(t *testing.T) {
	d := New()
	f := createSynced(t, d, "file", "abc")
	d.SetCapacity(5)
	if n, err := f.WriteAt([]byte("12345"), 2); n != 3 || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("wrote %d bytes: %v", n, err)
	}
	if _, err := d.Create("other"); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Create: %v", err)
	}
	write(t, f, 0, "A") // It needs no more room.
	if text, _ := read(t, d, "file"); text != "Ab123" {
		t.Fatalf("the file reads %q", text)
	}
}

func TestACrashStopsEverythingUntilARestart(t *testing.T) {
	d := New()
	f := createSynced(t, d, "file", "")
	d.CrashAt(2)
	write(t, f, 0, "ab")
	_, writeErr := f.WriteAt([]byte("cdef"), 2)
	_, listErr := d.List()
	for _, err := range []error{writeErr, listErr, f.Sync(), d.Remove("file")} {
		if !errors.Is(err, ErrCrashed) {
			t.Errorf("after the crash: %v", err)
		}
	}
	d.Restart()
	if text, _ := read(t, d, "file"); text != "abcd" {
		t.Fatalf("the file reads %q", text)
	}
}

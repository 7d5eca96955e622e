package labdisk

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/disk"
)

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// host is a folder and its journal, which outlive each process that uses them.
type host struct {
	tb                testing.TB
	data, journalPath string
	folder            *disk.Dir
	*Disk
}

func hostAt(tb testing.TB, root string) *host {
	return &host{tb: tb, data: filepath.Join(root, "data"), journalPath: filepath.Join(root, "journal")}
}

func startHost(tb testing.TB) *host {
	h := hostAt(tb, tb.TempDir())
	h.start()
	tb.Cleanup(func() {
		h.Close()
		h.folder.Close()
	})
	return h
}

func (h *host) open() (err error) {
	if h.folder, err = disk.OpenDir(h.data); err != nil {
		return err
	}
	if h.Disk, err = Wrap(h.folder, h.journalPath); err != nil {
		return err
	}
	h.Set(Condition{Sync: 100 * time.Microsecond}) // Real syncs would only slow the test.
	return nil
}

func (h *host) start() { check(h.tb, h.open()) }

func (h *host) stop() { check(h.tb, errors.Join(h.Close(), h.folder.Close())) }

func (h *host) create(name string, size int) disk.File {
	f, err := h.Create(name)
	check(h.tb, err)
	h.extend(f, size)
	return f
}

func (h *host) extend(f disk.File, by int) {
	size, err := f.Size()
	check(h.tb, err)
	_, err = f.WriteAt(bytes.Repeat([]byte{1}, by), size)
	check(h.tb, err)
}

// whole is how many of a file's first bytes are as they were written.
func (h *host) whole(name string) int {
	content, err := os.ReadFile(filepath.Join(h.data, name))
	check(h.tb, err)
	return len(content) - len(bytes.TrimLeft(content, "\x01"))
}

func TestPowerLossTakesOnlyUnsyncedBytes(t *testing.T) {
	const synced, written = 700, 5000
	// Each case begins with a file that has those many bytes synced and written.
	for name, c := range map[string]struct {
		act        func(h *host, f disk.File)
		safe, most int
	}{
		"as it is": {func(*host, disk.File) {}, synced, written},
		"closed":   {func(_ *host, f disk.File) { check(t, f.Close()) }, synced, written},
		"synced":   {func(_ *host, f disk.File) { check(t, f.Sync()) }, written, written},
		"sync failed": {func(h *host, f disk.File) {
			h.Set(Condition{FailSyncs: true})
			if err := f.Sync(); !errors.Is(err, syscall.EIO) {
				t.Errorf("Sync: %v", err)
			}
		}, synced, written},
		"truncated and extended": {func(h *host, f disk.File) {
			check(t, f.Truncate(100))
			h.extend(f, 900)
		}, 100, 1000},
		"renamed and back": {func(h *host, _ disk.File) {
			check(t, errors.Join(h.Rename("file", "other"), h.Rename("other", "file")))
		}, synced, written},
		"replaced by a synced file": {func(h *host, _ disk.File) {
			check(t, errors.Join(h.create("other", 3000).Sync(), h.Rename("other", "file")))
		}, 3000, 3000},
		"killed before a rename": {func(h *host, _ disk.File) { h.files["file"].unsyncedFile.beginRename("other") }, synced, written},
		"killed after a rename": {func(h *host, _ disk.File) {
			check(t, h.Rename("file", "other"))
			h.files["other"].unsyncedFile.beginRename("file")
			check(t, h.folder.Rename("other", "file"))
		}, synced, written},
		"restarted": {func(h *host, _ disk.File) { h.stop(); h.start() }, synced, written},
		"restarted and synced": {func(h *host, _ disk.File) {
			h.stop()
			h.start()
			f, err := h.Open("file")
			check(t, err)
			check(t, f.Sync())
		}, written, written},
		"restored from a backup": {func(h *host, _ disk.File) { h.files["file"].unsyncedFile.born-- }, written, written},
	} {
		least, most := math.MaxInt, 0
		for seed := range uint64(16) {
			h := startHost(t)
			f := h.create("file", synced)
			check(t, f.Sync())
			h.extend(f, written-synced)
			c.act(h, f)
			h.stop()
			check(t, PowerLoss(h.data, h.journalPath, seeded(seed)))
			kept := h.whole("file")
			least, most = min(least, kept), max(most, kept)

			check(t, PowerLoss(h.data, h.journalPath, seeded(seed+1)))
			if h.whole("file") != kept {
				t.Errorf("%s: a second power loss took more", name)
			}
		}
		if least != c.safe || most > c.most {
			t.Errorf("%s: kept %d to %d bytes, want %d to %d", name, least, most, c.safe, c.most)
		}
	}
}

func TestPowerLossRefusesARunningFolder(t *testing.T) {
	h := startHost(t)
	if err := PowerLoss(h.data, h.journalPath, seeded(1)); !errors.Is(err, disk.ErrLocked) {
		t.Fatalf("PowerLoss: %v", err)
	}
}

func TestWrapRefusesAFileThatIsNoJournal(t *testing.T) {
	h := startHost(t)
	path := filepath.Join(t.TempDir(), "notes.txt")
	check(t, os.WriteFile(path, []byte("precious"), 0o600))
	_, wrapErr := Wrap(h.folder, path)
	if content, err := os.ReadFile(path); wrapErr == nil || string(content) != "precious" {
		t.Fatalf("Wrap gave %v and left %q: %v", wrapErr, content, err)
	}
}

func TestAFullDisk(t *testing.T) {
	h := startHost(t)
	f := h.create("file", 1)
	h.Set(Condition{Full: true})
	_, createErr := h.Create("other")
	_, writeErr := f.WriteAt([]byte{1}, 1)
	free, err := h.Free()
	if !errors.Is(createErr, syscall.ENOSPC) || !errors.Is(writeErr, syscall.ENOSPC) || free != 0 {
		t.Fatalf("Create gave %v and WriteAt %v, with %d bytes free", createErr, writeErr, free)
	}
	check(t, errors.Join(err, f.Sync(), h.Rename("file", "other"), h.Remove("other")))
}

func TestARemovalMakesRoomUnlessTheDiskStaysFull(t *testing.T) {
	for stays, want := range map[bool]int64{false: 100, true: 0} {
		h := startHost(t)
		check(t, h.create("file", 100).Close())
		h.Set(Condition{Full: true, StaysFull: stays})
		check(t, h.Remove("file"))
		if free, err := h.Free(); free != want || err != nil {
			t.Errorf("with StaysFull %v, %d bytes are free, and the error is %v", stays, free, err)
		}
	}
}

// A busy machine only adds time, so lower bounds hold under any load.
func TestASlowDiskIsNeverEarly(t *testing.T) {
	const syncTime, size, transfer = 3 * time.Millisecond, 1 << 16, 10 * time.Millisecond
	h := startHost(t)
	h.Set(Condition{Sync: syncTime, MiBPerSecond: 6.25})
	for name, c := range map[string]struct {
		act  func()
		want time.Duration
	}{
		"sync":    {func() { check(t, h.create("a", size).Sync()) }, syncTime + transfer},
		"SyncDir": {func() { check(t, h.SyncDir()) }, syncTime},
		"close":   {func() { check(t, h.create("b", size).Close()) }, transfer},
		"remove":  {func() { h.create("c", size); check(t, h.Remove("c")) }, transfer},
		"three syncs at once": {func() {
			var wg sync.WaitGroup
			errs := make([]error, 3)
			for i, name := range []string{"d", "e", "f"} {
				f := h.create(name, size)
				wg.Go(func() { errs[i] = f.Sync() })
			}
			wg.Wait()
			check(t, errors.Join(errs...))
		}, 3 * (syncTime + transfer)},
	} {
		start := time.Now()
		c.act()
		if took := time.Since(start); took < c.want {
			t.Errorf("%s took %v, want at least %v", name, took, c.want)
		}
	}
}

func TestAHungDiskCanBeHealed(t *testing.T) {
	h := startHost(t)
	h.Set(Condition{Sync: math.MaxInt64})
	done := make(chan error)
	go func() { done <- h.SyncDir() }()
	select {
	case err := <-done:
		t.Fatalf("the sync did not hang, and gave %v", err)
	case <-time.After(3 * recheckEvery):
	}
	h.Set(Condition{})
	check(t, <-done)
}

func BenchmarkSlowSync(b *testing.B) {
	for _, syncTime := range []time.Duration{500 * time.Microsecond, 5 * time.Millisecond} {
		b.Run("lab "+syncTime.String(), func(b *testing.B) {
			h := startHost(b)
			h.Set(Condition{Sync: syncTime})
			for b.Loop() {
				check(b, h.SyncDir())
			}
		})
		b.Run("time.Sleep "+syncTime.String(), func(b *testing.B) {
			for b.Loop() {
				time.Sleep(syncTime)
			}
		})
	}
}

package logstore

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
)

// lastAppend is a folder after a power cut that took all proof of its last, synced append.
type lastAppend struct {
	*fixture
	file     string
	from, to int64
}

func newLastAppend(t *testing.T, payload []byte) lastAppend {
	f := newFixture(t, 4, 0)
	f.options.SectorBytes = 0
	f.write(5)
	a := lastAppend{fixture: f, file: f.log.writer.segment.name(), from: f.log.writer.end}
	entry, _ := batchAfter(f.log.Last(), f.model.state.Term, 1, payload)
	f.model.state.Counter++
	check(t, f.log.Append(entriesOf(entry), f.model.state))
	check(t, f.log.Sync())
	a.to = f.log.writer.end
	f.disk.Restart()
	return a
}

// openAfter opens a copy of the folder whose last file has been changed.
func (a lastAppend) openAfter(t *testing.T, change func(f disk.File) error) (*memdisk.Disk, Recovery) {
	t.Helper()
	changed := a.disk.Clone()
	check(t, disk.WithFile(changed, a.file, func(f disk.File, _ int64) error { return change(f) }))
	_, found := mustOpen(t, changed, a.options)
	return changed, found
}

func overwrite(offset int64, with []byte) func(disk.File) error {
	return func(f disk.File) error {
		_, err := f.WriteAt(with, offset)
		return err
	}
}

func TestNoFlippedBitInTheLastAppendPassesForATear(t *testing.T) {
	// The payload's own zeros must not pass for a sector that was never written.
	a := newLastAppend(t, make([]byte, 2*DefaultSectorBytes))
	written := contentOf(t, a.disk)[a.file]
	for offset := a.from; offset < a.to; offset++ {
		for bit := range 8 {
			if offset > a.from+100 && offset < a.to-100 && bit != int(offset%8) {
				continue
			}
			if _, found := a.openAfter(t, overwrite(offset, []byte{written[offset] ^ 1<<bit})); !found.Doubt && found.Suspect == "" {
				t.Fatalf("bit %d of byte %d, of %d to %d, passed for a tear", bit, offset, a.from, a.to)
			}
		}
	}
}

func TestGarbageInTheLastAppendLeavesDoubt(t *testing.T) {
	a := newLastAppend(t, bytes.Repeat([]byte("record"), 300))
	for offset := a.from; offset+32 <= a.to; offset += 7 {
		for _, garbage := range []string{"\x00", "\xff", "junk"} {
			if _, found := a.openAfter(t, overwrite(offset, []byte(strings.Repeat(garbage, 32)[:32]))); !found.Doubt || found.Suspect != "" {
				t.Fatalf("%q from byte %d, of %d to %d, passed for a tear", garbage, offset, a.from, a.to)
			}
		}
	}
}

func TestATornAppendLeavesNoDoubt(t *testing.T) {
	a := newLastAppend(t, bytes.Repeat([]byte("record"), 300))
	tears := map[string]func(disk.File) error{}
	for offset := a.from; offset < a.to; offset++ {
		tears[fmt.Sprint("an end at ", offset)] = func(f disk.File) error { return f.Truncate(offset) }
		if offset == a.from || offset%DefaultSectorBytes == 0 {
			hole := min(DefaultSectorBytes-offset%DefaultSectorBytes, a.to-offset)
			tears[fmt.Sprint("a hole at ", offset)] = overwrite(offset, make([]byte, hole))
		}
	}
	for name, tear := range tears {
		if _, found := a.openAfter(t, tear); found.Doubt || found.Suspect != "" {
			t.Errorf("%s, of %d to %d, left doubt", name, a.from, a.to)
		}
	}
}

func TestDoubtOutlivesTheTailUntilItIsCleared(t *testing.T) {
	a := newLastAppend(t, []byte("record"))
	folder, _ := a.openAfter(t, overwrite(a.from, []byte("some rubbish")))
	for _, want := range []bool{true, false} {
		folder.PowerLoss(a.rng)
		l, found := mustOpen(t, folder, a.options)
		if found.Doubt != want {
			t.Fatalf("Doubt is %t", found.Doubt)
		}
		check(t, l.ClearDoubt())
	}
}

func TestOneBadBitInTheLastAppendIsSuspect(t *testing.T) {
	a := newLastAppend(t, bytes.Repeat([]byte("record"), 100))
	if _, found := a.openAfter(t, overwrite(a.from+300, []byte{contentOf(t, a.disk)[a.file][a.from+300] ^ 1})); found.Suspect == "" {
		t.Errorf("it opens with %+v", found)
	}
}

func TestAVouchKeepsTheDoubt(t *testing.T) {
	a := newLastAppend(t, []byte("record"))
	check(t, disk.WithFile(a.disk, a.file, func(f disk.File, _ int64) error { return overwrite(a.from, []byte("some rubbish"))(f) }))
	moved := a.disk.Copy()
	check(t, Vouch(moved, a.options))
	if _, found := mustOpen(t, moved, a.options); !found.Doubt {
		t.Errorf("it opens with %+v", found)
	}
}

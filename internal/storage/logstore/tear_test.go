package logstore

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// lastAppend is a folder after a power cut that took all proof of its last, synced append.
type lastAppend struct {
	*fixture
	file     string
	from, to int64
	last     record.Mark
}

func newLastAppend(t *testing.T, payloads ...[]byte) lastAppend {
	f := newFixture(t, 4, 0)
	f.options.SectorBytes = 0
	f.reopen()
	f.write(5)
	a := lastAppend{fixture: f, file: f.log.writer.segment.name()}
	for _, payload := range payloads {
		a.add(t, payload)
	}
	return a
}

func (a *lastAppend) add(t *testing.T, payload []byte) {
	var entry *raftpb.Entry
	a.from = a.log.writer.end
	entry, a.last = batchAfter(a.log.Last(), a.model.state.Term, 1, payload)
	a.model.state.Counter++
	check(t, a.log.Append(entriesOf(entry), a.model.state))
	check(t, a.log.Sync())
	a.to = a.log.writer.end
}

// verdict is what Open makes of the last append.
type verdict string

const (
	kept       verdict = "kept"
	cutOff     verdict = "cut off"
	tailWasCut verdict = "tail cut"
	suspected  verdict = "suspected"
)

// openAfter opens a copy of the folder whose last file has been changed.
func (a lastAppend) openAfter(t *testing.T, change func(f disk.File) error) (*memdisk.Disk, verdict) {
	t.Helper()
	changed := a.disk.Clone()
	check(t, disk.WithFile(changed, a.file, func(f disk.File, _ int64) error { return change(f) }))
	switch l, found := mustOpen(t, changed, a.options); {
	case found.Suspect != "":
		return changed, suspected
	case found.TailCut:
		return changed, tailWasCut
	case l.Last() != a.last:
		return changed, cutOff
	default:
		_, err := l.Entries(a.last.Index, a.last.Index+1, 0)
		check(t, err)
		return changed, kept
	}
}

// rubbish leaves nothing of the append.
func (a lastAppend) rubbish() func(disk.File) error {
	return overwrite(a.from, randomBytes(seeded(1), int(a.to-a.from)))
}

func overwrite(offset int64, with []byte) func(disk.File) error {
	return func(f disk.File) error {
		_, err := f.WriteAt(with, offset)
		return err
	}
}

// awkwardPayloads have sectors that are empty, or that one bad byte would empty.
var awkwardPayloads = map[string][]byte{
	"text":   bytes.Repeat([]byte("record"), 300),
	"zeros":  make([]byte, 3*DefaultSectorBytes),
	"sparse": bytes.Repeat(append(make([]byte, DefaultSectorBytes-1), 1), 4),
}

func TestNoBadByteInTheLastAppendPassesForATear(t *testing.T) {
	for name, payload := range awkwardPayloads {
		a := newLastAppend(t, payload)
		written := contentOf(t, a.disk)[a.file]
		for offset := a.from; offset < a.to; offset++ {
			wrong := []byte{written[offset] ^ 1<<(offset%8), ^written[offset], 0}
			if offset < a.from+100 || offset > a.to-100 {
				for bit := range 8 {
					wrong = append(wrong, written[offset]^1<<bit)
				}
			}
			for _, value := range wrong {
				if _, got := a.openAfter(t, overwrite(offset, []byte{value})); got != suspected && (got != kept || value != 0) {
					t.Fatalf("%s: with %#x at byte %d, of %d to %d, it was %s", name, value, offset, a.from, a.to, got)
				}
			}
		}
	}
}

// An append's first or last bytes could be alone in their sector, and be zeros or be made so by one bad byte.
func TestNoPlaceInASectorHidesABadByte(t *testing.T) {
	for length := range DefaultSectorBytes {
		a := newLastAppend(t, randomBytes(seeded(1), length), randomBytes(seeded(2), 100))
		written := contentOf(t, a.disk)[a.file]
		for _, offset := range []int64{a.from, a.from + 1, a.to - 2, a.to - 1} {
			if _, got := a.openAfter(t, overwrite(offset, []byte{0})); got != suspected && written[offset] != 0 {
				t.Fatalf("with a zero at byte %d, of %d to %d, it was %s", offset, a.from, a.to, got)
			}
		}
	}
}

func TestGarbageInTheLastAppendIsSuspect(t *testing.T) {
	a := newLastAppend(t, awkwardPayloads["text"])
	for offset := a.from; offset < a.to-1; offset++ {
		for _, garbage := range []string{"\x00", "\xff", "junk"} {
			end := min(offset+32, a.to)
			if _, got := a.openAfter(t, overwrite(offset, []byte(strings.Repeat(garbage, 32)[:end-offset]))); got != suspected {
				t.Fatalf("with %q from byte %d, of %d to %d, it was %s", garbage, offset, a.from, a.to, got)
			}
		}
	}
}

func TestATornAppendLeavesNoTailCut(t *testing.T) {
	for name, payload := range awkwardPayloads {
		a := newLastAppend(t, payload)
		tears := map[string]func(disk.File) error{}
		for offset := a.from; offset < a.to; offset++ {
			tears[fmt.Sprint("an end at ", offset)] = func(f disk.File) error { return f.Truncate(offset) }
			if offset == a.from || offset%DefaultSectorBytes == 0 {
				hole := min(DefaultSectorBytes-offset%DefaultSectorBytes, a.to-offset)
				tears[fmt.Sprint("a hole at ", offset)] = overwrite(offset, make([]byte, hole))
			}
		}
		for place, tear := range tears {
			if _, got := a.openAfter(t, tear); got != cutOff && got != kept {
				t.Errorf("%s: with %s, of %d to %d, it was %s", name, place, a.from, a.to, got)
			}
		}
	}
}

func TestTailCutOutlivesTheTailUntilItIsCleared(t *testing.T) {
	a := newLastAppend(t, []byte("record"))
	folder, _ := a.openAfter(t, a.rubbish())
	for _, want := range []bool{true, false} {
		folder.PowerLoss(a.rng)
		l, found := mustOpen(t, folder, a.options)
		if found.TailCut != want {
			t.Fatalf("TailCut is %t", found.TailCut)
		}
		check(t, l.ClearTailCut())
	}
}

func TestAVouchKeepsTheTailCut(t *testing.T) {
	a := newLastAppend(t, []byte("record"))
	check(t, disk.WithFile(a.disk, a.file, func(f disk.File, _ int64) error { return a.rubbish()(f) }))
	moved := a.disk.Copy()
	check(t, Vouch(moved, a.options))
	if _, found := mustOpen(t, moved, a.options); !found.TailCut {
		t.Errorf("it opens with %+v", found)
	}
}

// Open closes a moved folder's last file, and a footer behind its tail would pass for damage.
func TestACrashInOpenChangesNoVerdictOnAMovedFolder(t *testing.T) {
	a := newLastAppend(t, awkwardPayloads["text"])
	for wantTailCut, change := range map[bool]func(disk.File) error{false: func(f disk.File) error { return f.Truncate(a.to - 1) }, true: a.rubbish()} {
		for step, err := 1, memdisk.ErrCrashed; err != nil; step++ {
			moved := a.disk.Copy()
			check(t, disk.WithFile(moved, a.file, func(f disk.File, _ int64) error { return change(f) }))
			moved.CrashAt(step)
			_, _, err = Open(moved, a.options)
			moved.Restart()
			if _, found := mustOpen(t, moved, a.options); !found.OnlyMoved || found.TailCut != wantTailCut {
				t.Fatalf("after a crash at step %d it opens with %+v", step, found)
			}
		}
	}
}

// Releases before 0.4.0 wrote their appends as a backup does.
func TestNoFlippedBitInAnAppendWithNoPrefacePassesForATear(t *testing.T) {
	a := newLastAppend(t)
	a.log.options.Archive = true
	a.add(t, awkwardPayloads["zeros"])
	written := contentOf(t, a.disk)[a.file]
	for offset := a.from; offset < a.to; offset++ {
		for bit := range 8 {
			if offset > a.from+100 && offset < a.to-100 && bit != int(offset%8) {
				continue
			}
			if _, got := a.openAfter(t, overwrite(offset, []byte{written[offset] ^ 1<<bit})); got != suspected {
				t.Fatalf("with bit %d of byte %d flipped, of %d to %d, it was %s", bit, offset, a.from, a.to, got)
			}
		}
	}
}

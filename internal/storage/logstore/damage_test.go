package logstore

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// mendAll repairs what a scrub finds, checking first that no reader can see it.
func mendAll(t *testing.T, l *Log, m model) (repairs int) {
	t.Helper()
	check(t, l.Scrub(new(uint64), math.MaxInt))
	for _, mark := range l.Damaged() {
		_, err := l.Entries(mark.Index, mark.Index+1, math.MaxInt)
		if damage := (*DamageError)(nil); !errors.As(err, &damage) || *damage != (DamageError{mark.Index, mark.Term}) {
			t.Fatalf("reading damaged entry %d: %v", mark.Index, err)
		}
		if mark != m.mark(mark.Index) {
			t.Fatalf("Damaged lists %v, want %v", mark, m.mark(mark.Index))
		}
		if mark.Index > 1 {
			if before, err := l.Entries(1, math.MaxUint64, math.MaxInt); err != nil || uint64(len(before)) != mark.Index-1 {
				t.Fatalf("read %d entries before damaged entry %d: %v", len(before), mark.Index, err)
			}
		}
		check(t, l.Repair(m.entry(mark.Index)))
		repairs++
	}
	if left := l.Damaged(); len(left) > 0 {
		t.Fatalf("still damaged after repair: %v", left)
	}
	return repairs
}

func TestEveryFlippedByte(t *testing.T) {
	f := newFixture(t, 3, 700)
	f.write(28)
	check(t, f.log.Rotate())
	f.options.SegmentBytes = 0
	f.reopen()
	f.write(8)
	check(t, f.log.Close())
	active := f.log.active().name()

	dataOfActive := map[int64]bool{}
	f.reopen()
	for index := f.log.active().before.Index + 1; index <= f.model.lastIndex(); index++ {
		extent, err := f.log.Locate(index)
		check(t, err)
		for i := range f.model.entry(index).GetData() {
			dataOfActive[extent.Offset+extent.Bytes-1-int64(i)] = true
		}
	}

	var harmless, repaired, suspect int
	for name, content := range contentOf(t, f.disk) {
		for offset := range int64(len(content)) {
			d := f.disk.Clone()
			check(t, d.FlipByte(name, offset, 1<<(offset%8)))
			l, found := mustOpen(t, d, f.options)
			if found.Suspect != "" {
				if name != active || offset < framesOffset || dataOfActive[offset] {
					t.Fatalf("%s byte %d: %s", name, offset, found.Suspect)
				}
				checkGoodPrefix(t, f, l, found)
				suspect++
				continue
			}
			if name == active && dataOfActive[offset] && len(l.Damaged()) != 1 {
				t.Fatalf("%s byte %d: Open lists %v as damaged", name, offset, l.Damaged())
			}
			if mendAll(t, l, f.model) > 0 {
				repaired++
			} else {
				harmless++
			}
			d.PowerLoss(f.rng)
			l, found = mustOpen(t, d, f.options)
			if _, err := matching([]model{f.model}, l, found.State); err != nil || found.Suspect != "" {
				t.Fatalf("%s byte %d: %v, suspect %q", name, offset, err, found.Suspect)
			}
		}
	}
	if harmless == 0 || repaired == 0 || suspect == 0 {
		t.Fatalf("some outcome never came up: %d harmless, %d repaired, %d suspect", harmless, repaired, suspect)
	}
}

// checkGoodPrefix checks that a suspect log is one that the fixture once had,
// commit index included, but with the highest counter.
func checkGoodPrefix(t *testing.T, f *fixture, l *Log, found Recovery) {
	t.Helper()
	if found.Suspect == "" || found.State.Counter != f.model.state.Counter {
		t.Fatalf("suspect %q with counter %d, want a cause and %d", found.Suspect, found.State.Counter, f.model.state.Counter)
	}
	if !slices.ContainsFunc(f.history, func(m model) bool { return m.state.Commit == found.State.Commit && m.differs(l) == nil }) {
		t.Fatalf("the log never ended at %v with commit %d", l.Last(), found.State.Commit)
	}
}

func flipData(t *testing.T, f *fixture, index uint64) {
	t.Helper()
	extent, err := f.log.Locate(index)
	check(t, err)
	check(t, f.disk.FlipByte(extent.File, extent.Offset+extent.Bytes-1, 1))
}

func TestDamageToTheLastAppendIsKnownByTheCounter(t *testing.T) {
	f := newFixture(t, 4, 0)
	f.write(5)
	entry, mark := batchAfter(f.log.Last(), f.model.state.Term, 1, []byte("record"))
	f.model.state.Counter++
	check(t, f.log.Append(entriesOf(entry), f.model.state))
	check(t, f.log.Sync())
	check(t, f.log.Announce(f.model.state.Counter))
	flipData(t, f, mark.Index)

	found := f.reopen()
	checkGoodPrefix(t, f, f.log, found)
}

func TestRepairRefusesAnotherEntry(t *testing.T) {
	f := newFixture(t, 5, 0)
	good, _ := batchAfter(record.Mark{}, 2, 1, []byte("record"))
	check(t, f.log.Append(entriesOf(good), State{Term: 2}))
	flipData(t, f, 1)
	check(t, f.log.Scrub(new(uint64), 1))

	otherTerm, _ := batchAfter(record.Mark{}, 3, 1, []byte("record"))
	otherData, _ := batchAfter(record.Mark{}, 2, 1, []byte("RECORD"))
	otherSize, _ := batchAfter(record.Mark{}, 2, 1, []byte("records"))
	otherIndex, _ := batchAfter(record.Mark{Index: 1}, 2, 1, []byte("record"))
	before := contentOf(t, f.disk)
	for _, e := range []*raftpb.Entry{otherTerm, otherData, otherSize, otherIndex} {
		if f.log.Repair(e) == nil {
			t.Errorf("Repair took %v", e)
		}
	}
	if len(f.log.Damaged()) != 1 || !reflect.DeepEqual(before, contentOf(t, f.disk)) {
		t.Fatal("a refused repair changed something")
	}
}

func TestScrubGoesRoundAndDamageIsBounded(t *testing.T) {
	f := newFixture(t, 6, 4096)
	const entries = maxDamaged + 100
	for last := (record.Mark{}); last.Index < entries; {
		var e *raftpb.Entry
		e, last = batchAfter(last, 1, 1, []byte("record"))
		check(t, f.log.Append(entriesOf(e), State{Term: 1}))
		check(t, f.log.Sync())
	}
	check(t, f.log.Scrub(new(uint64), math.MaxInt))
	for index := range uint64(entries) {
		flipData(t, f, index+1)
	}
	check(t, f.log.Scrub(new(uint64), 1))
	if damaged := f.log.Damaged(); len(damaged) != 1 || damaged[0].Index != entries {
		t.Fatalf("the first step of a new round found %v", damaged)
	}
	check(t, f.log.Scrub(new(uint64), math.MaxInt))
	if damaged := f.log.Damaged(); len(damaged) != maxDamaged || damaged[maxDamaged-1].Index != maxDamaged {
		t.Fatalf("%d entries are listed, want the first %d", len(damaged), maxDamaged)
	}

	check(t, f.log.TrimThrough(500))
	replacement, _ := batchAfter(record.Mark{Index: 700, Position: 700}, 2, 1, nil)
	check(t, f.log.Append(entriesOf(replacement), State{Term: 2}))
	if damaged := f.log.Damaged(); damaged[0].Index != f.log.Base().Index+1 || damaged[len(damaged)-1].Index != 700 {
		t.Fatalf("trimmed or replaced entries are still listed: %v to %v", damaged[0], damaged[len(damaged)-1])
	}
}

// spoilIndex flips a byte of the first segment's index.
func spoilIndex(t *testing.T, d *memdisk.Disk, s *segment) {
	t.Helper()
	file, err := d.Open(s.name())
	check(t, err)
	found, err := readSummary(file, s.bytes, s.seed)
	check(t, err)
	check(t, d.FlipByte(s.name(), found.indexOffset, 1))
}

func TestADamagedFooterIsMadeAgain(t *testing.T) {
	f := newFixture(t, 7, 700)
	f.write(20)
	first := f.log.segments[0]
	spoilIndex(t, f.disk, first)
	f.reopen()
	check(t, f.model.differs(f.log))

	// With the footer mended, the segment survives the loss of a frame header too.
	check(t, f.disk.FlipByte(first.name(), int64(first.slots[0].offset), 1))
	f.reopen()
	if mendAll(t, f.log, f.model) != 1 {
		t.Fatal("the flipped header went unnoticed")
	}
	check(t, f.model.differs(f.log))
}

func TestLosingAnIndexAndAHeaderMakesTheLogSuspect(t *testing.T) {
	f := newFixture(t, 7, 700)
	f.write(20)
	first := f.log.segments[0]
	spoilIndex(t, f.disk, first)
	check(t, f.disk.FlipByte(first.name(), int64(first.slots[0].offset), 1))
	f.reopen()
	if _, err := f.log.Entries(1, 2, 0); !errors.Is(err, ErrUnrepairable) {
		t.Fatalf("Entries: %v", err)
	}
	found := f.reopen()
	checkGoodPrefix(t, f, f.log, found)
}

package logstore

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

func entriesOf(entries ...*raftpb.Entry) []*raftpb.Entry { return entries }

// meter counts what a log asks of its disk.
type meter struct {
	disk.FS
	open, reads, bytesRead, writes, syncs, dirSyncs atomic.Int64
	// duringSync, if set, runs inside each sync of a file.
	duringSync func()
	// duringRead, if set, runs inside the next read.
	duringRead func()
}

type meteredFile struct {
	disk.File
	meter *meter
}

func (m *meter) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	m.open.Add(1)
	return meteredFile{f, m}, nil
}

func (m *meter) Open(name string) (disk.File, error)   { return m.wrap(m.FS.Open(name)) }
func (m *meter) Create(name string) (disk.File, error) { return m.wrap(m.FS.Create(name)) }

func (m *meter) SyncDir() error {
	m.dirSyncs.Add(1)
	return m.FS.SyncDir()
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	if act := f.meter.duringRead; act != nil {
		f.meter.duringRead = nil
		act()
	}
	f.meter.reads.Add(1)
	f.meter.bytesRead.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func (f meteredFile) WriteAt(p []byte, offset int64) (int, error) {
	f.meter.writes.Add(1)
	return f.File.WriteAt(p, offset)
}

func (f meteredFile) Sync() error {
	f.meter.syncs.Add(1)
	if f.meter.duringSync != nil {
		f.meter.duringSync()
	}
	return f.File.Sync()
}

func (f meteredFile) Close() error {
	f.meter.open.Add(-1)
	return f.File.Close()
}

// fill appends and syncs count entries of term 1, each with the same records.
func fill(tb testing.TB, l *Log, count int, perEntry uint32, records []byte) {
	tb.Helper()
	for range count {
		e, mark := batchAfter(l.Last(), 1, perEntry, records)
		check(tb, l.Append(entriesOf(e), State{Term: 1, Vote: math.MaxUint64, Commit: mark.Index - 1, Counter: mark.Index}))
		check(tb, l.Sync())
	}
}

func TestCostOfWriting(t *testing.T) {
	costOfWriting(t, randomBytes(seeded(1), 7000), 32)
	costOfWriting(t, make([]byte, 7000), 60) // the preface lists each sector of zeros
}

func costOfWriting(t *testing.T, payload []byte, prefaceAtMost int64) {
	m := &meter{FS: memdisk.New()}
	l, _ := mustOpen(t, m, testOptions(1<<20))
	syncs, dirSyncs, writes := m.syncs.Load(), m.dirSyncs.Load(), m.writes.Load()
	const appends, recordBytes = 1000, 7000
	fill(t, l, appends, 20, payload)
	check(t, l.Sync())
	rotations := int64(len(l.Segments()) - 1)
	if got := m.syncs.Load() - syncs; got != appends {
		t.Errorf("%d data syncs for %d appends", got, appends)
	}
	if got := m.dirSyncs.Load() - dirSyncs; got != rotations || rotations == 0 {
		t.Errorf("%d folder syncs for %d rotations", got, rotations)
	}
	if got := m.writes.Load() - writes; got != appends+2*rotations {
		t.Errorf("%d writes for %d appends and %d rotations", got, appends, rotations)
	}
	prefaces, prefaceBytes := prefacesIn(t, m.FS, l)
	if overhead := (l.Bytes()-prefaceBytes)/appends - recordBytes - record.RowsHeaderBytes; overhead > 64 {
		t.Errorf("an entry and a state take %d bytes of framing", overhead)
	}
	if prefaces > appends+rotations+1 || prefaceBytes/appends > prefaceAtMost {
		t.Errorf("%d appends have %d prefaces, of %d bytes in all", appends, prefaces, prefaceBytes)
	}
}

func prefacesIn(t *testing.T, fs disk.FS, l *Log) (count, total int64) {
	for _, s := range l.segments {
		data := make([]byte, s.bytes)
		check(t, disk.WithFile(fs, segmentName(s.sequence), func(f disk.File, _ int64) error {
			_, err := f.ReadAt(data, 0)
			return err
		}))
		for f := range goodFrames(data, 0, s.seed) {
			if _, ok := f.asPreface(); ok {
				count, total = count+1, total+f.end-f.offset
			}
		}
	}
	return count, total
}

func TestManySegmentsNeedFewReadsAndFiles(t *testing.T) {
	const segments = 10_000
	m := &meter{FS: memdisk.New()}
	l, _ := mustOpen(t, m, testOptions(1000))
	fill(t, l, segments, 1, make([]byte, 1000))
	check(t, l.Close())

	m.bytesRead.Store(0)
	l, _ = mustOpen(t, m, testOptions(1000))
	if got := m.bytesRead.Load() / segments; got > framesOffset+stateHeaderBytes+summaryGuessBytes || len(l.Segments()) != segments {
		t.Errorf("Open read %d bytes of each of %d segments", got, len(l.Segments()))
	}
	check(t, l.Scrub(new(uint64), math.MaxInt))
	if got := m.open.Load(); got != maxCached+1 {
		t.Errorf("%d files are open after reading every segment", got)
	}
	check(t, l.TrimThrough(segments/2))
	check(t, l.Close())
	if got := m.open.Load(); got != 0 {
		t.Errorf("%d files are open after Close", got)
	}
	if _, err := l.Entries(segments, segments+1, 0); !errors.Is(err, ErrClosed) {
		t.Errorf("Entries after Close: %v", err)
	}
}

func TestLimitsOfReads(t *testing.T) {
	m := &meter{FS: memdisk.New()}
	l, _ := mustOpen(t, m, testOptions(4000))
	fill(t, l, 20, 5, make([]byte, 1000)) // four entries to a segment
	check(t, l.TrimThrough(6))
	base := record.Mark{Index: 4, Term: 1, Position: 20}
	if got, err := l.MarkAt(4); err != nil || got != base || l.Base() != base {
		t.Fatalf("Base is %v and its mark %v, want %v: %v", l.Base(), got, base, err)
	}
	for _, c := range []struct {
		lo, hi                uint64
		maxBytes, want, reads int
		err                   error
	}{
		{lo: 5, hi: 21, maxBytes: 0, want: 1, reads: 1},
		{lo: 5, hi: 21, maxBytes: 3500, want: 3, reads: 1},
		{lo: 7, hi: 21, maxBytes: 2500, want: 2, reads: 1},
		{lo: 7, hi: 21, maxBytes: 3500, want: 3, reads: 2},
		{lo: 5, hi: 7, maxBytes: math.MaxInt, want: 2, reads: 1},
		{lo: 5, hi: 99, maxBytes: math.MaxInt, want: 16, reads: 4},
		{lo: 4, hi: 6, err: ErrTrimmed},
		{lo: 21, hi: 22, err: ErrBeyondEnd},
	} {
		m.reads.Store(0)
		entries, err := l.Entries(c.lo, c.hi, c.maxBytes)
		if !errors.Is(err, c.err) || len(entries) != c.want || m.reads.Load() != int64(c.reads) {
			t.Errorf("%+v: got %d entries in %d reads, and %v", c, len(entries), m.reads.Load(), err)
		}
	}
	for position, want := range map[uint64]error{0: ErrTrimmed, 20: ErrTrimmed, 21: nil, 100: nil, 101: ErrBeyondEnd} {
		if _, err := l.IndexOf(position); !errors.Is(err, want) {
			t.Errorf("IndexOf(%d): %v, want %v", position, err, want)
		}
	}
}

func TestBadArgumentsAreRefusedAndHarmless(t *testing.T) {
	f := newFixture(t, 9, 300)
	f.write(30)
	check(t, f.log.TrimThrough(f.model.state.Commit))
	last, state := f.log.Last(), f.model.state
	after := func(m record.Mark) []*raftpb.Entry {
		e, _ := batchAfter(m, state.Term, 1, nil)
		return entriesOf(e)
	}
	unknownType := after(last)
	unknownType[0].Type = raftpb.EntryType(9).Enum()
	_, _, badSize := Open(memdisk.New(), Options{SegmentBytes: -1})
	for cause, err := range map[string]error{
		"cannot follow":      f.log.Append(after(record.Mark{Index: last.Index + 1, Position: last.Position}), state),
		"starts at position": f.log.Append(after(record.Mark{Index: last.Index, Position: last.Position + 1}), state),
		"trimmed":            f.log.Append(after(record.Mark{}), state),
		"unknown kind":       f.log.Append(unknownType, state),
		"would go back":      f.log.Append(nil, State{}),
		"over the limit":     f.log.Append(nil, State{Counter: state.Counter, Local: make([]byte, MaxLocalBytes+1)}),
		"is synced":          f.log.Announce(state.Counter + 1),
		"segment size":       badSize,
	} {
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error with %q", err, cause)
		}
	}
	f.write(1)
	f.reopen()
	check(t, f.model.differs(f.log))
}

func TestRotateDatesASegmentForRetention(t *testing.T) {
	now := time.Unix(100, 0)
	d, options := memdisk.New(), Options{Now: func() time.Time { return now }}
	l, _ := mustOpen(t, d, options)
	fill(t, l, 3, 1, nil)
	now = now.Add(time.Hour)
	check(t, l.Rotate())
	check(t, l.Rotate()) // There is nothing more to close.
	check(t, l.Close())

	l, _ = mustOpen(t, d, options)
	segments := l.Segments()
	if len(segments) != 2 || !segments[0].Closed.Equal(now) || !segments[1].Closed.IsZero() || segments[0].Last != l.Last() {
		t.Fatalf("segments are %+v", segments)
	}
	check(t, l.TrimThrough(math.MaxUint64))
	if l.Base() != l.Last() || l.Bytes() != segments[1].Bytes {
		t.Fatalf("after trimming all, Base is %v and %d bytes remain", l.Base(), l.Bytes())
	}
}

func TestAPayloadCannotForgeAFrame(t *testing.T) {
	// The forger knows all but the salt, and learns the rest from a log of its own.
	for _, guess := range []uint64{1, 2} {
		own, _ := mustOpen(t, memdisk.New(), Options{Salt: guess, Now: testOptions(0).Now})
		d := memdisk.New()
		l, _ := mustOpen(t, d, Options{Salt: 2, Now: testOptions(0).Now})
		start := l.writer.end
		filler := bytes.Repeat([]byte("filler"), DefaultSectorBytes/4)
		e, _ := batchAfter(record.Mark{}, 1, 1, slices.Concat(filler, filler))
		check(t, own.Append(entriesOf(e), State{}))
		at, err := own.Locate(1)
		check(t, err)
		forged := frame{kind: kindState, synced: start + 1}
		forged.encode(e.Data[:len(e.Data)-len(filler)], own.active().seed, at.Offset+at.Bytes-int64(len(filler)))
		check(t, l.Append(entriesOf(e), State{}))
		check(t, disk.WithFile(d, segmentName(1), func(f disk.File, _ int64) error {
			return overwrite(start, make([]byte, DefaultSectorBytes-start))(f) // a torn header
		}))

		if _, found := mustOpen(t, d, Options{}); (found.Suspect != "") != (guess == 2) {
			t.Errorf("with salt %d guessed for 2, suspect is %q", guess, found.Suspect)
		}
	}
}

func TestReadsDoNotWaitForASync(t *testing.T) {
	m := &meter{FS: memdisk.New()}
	l, _ := mustOpen(t, m, testOptions(500))
	fill(t, l, 10, 1, make([]byte, 200))
	var read []*raftpb.Entry
	m.duringSync = func() { // Any of these would deadlock if it waited.
		var err error
		read, err = l.Entries(1, math.MaxUint64, math.MaxInt)
		check(t, errors.Join(err, l.Scrub(new(uint64), math.MaxInt), l.TrimThrough(4), l.ClearSuspect(), l.DropAside()))
	}
	fill(t, l, 1, 1, nil)
	if len(read) != 11 || l.Base().Index != 4 {
		t.Fatalf("read %d entries during the sync, and trimmed through %d", len(read), l.Base().Index)
	}
}

func TestAReadDuringAnOverrideSeesOneHistory(t *testing.T) {
	for _, lo := range []uint64{1, 4} { // from a closed segment, and within the active one
		m := &meter{FS: memdisk.New()}
		l, _ := mustOpen(t, m, testOptions(800))
		fill(t, l, 5, 1, make([]byte, 200)) // three entries to a segment
		m.duringRead = func() {
			for last := (record.Mark{Index: lo, Position: lo}); last.Index < 5; {
				var e *raftpb.Entry
				e, last = batchAfter(last, 2, 1, nil)
				check(t, l.Append(entriesOf(e), State{Term: 2, Counter: 9}))
			}
		}
		entries, err := l.Entries(lo, 6, math.MaxInt)
		check(t, err)
		if last := entries[len(entries)-1]; len(entries) < 2 || last.GetTerm() != 1 || len(l.Damaged()) > 0 {
			t.Errorf("read %d entries from %d, ending in term %d, with damage %v", len(entries), lo, last.GetTerm(), l.Damaged())
		}
	}
}

func TestReadersAndTrimsBesideTheWriter(t *testing.T) {
	folder, err := disk.OpenDir(t.TempDir())
	check(t, err)
	defer folder.Close()
	m := &meter{FS: folder}
	f := &fixture{tb: t, rng: seeded(10)}
	f.log, _ = mustOpen(t, m, testOptions(400))

	var latest atomic.Pointer[model]
	latest.Store(&model{})
	var done atomic.Bool
	var wg sync.WaitGroup
	for reader := range 4 {
		wg.Go(func() {
			for rng := seeded(reader); !done.Load(); {
				if err := readAndTrim(f.log, *latest.Load(), rng.Uint64()); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 500 {
		f.write(1)
		latest.Store(new(f.model))
	}
	done.Store(true)
	wg.Wait()
	check(t, f.model.differs(f.log))
	check(t, f.log.Close())
	if m.open.Load() != 0 || len(f.log.Damaged()) > 0 {
		t.Fatalf("%d files are still open, and %v are damaged", m.open.Load(), f.log.Damaged())
	}
}

func readAndTrim(l *Log, m model, choice uint64) error {
	entries, err := l.Entries(1+choice%(m.lastIndex()+1), math.MaxUint64, 2000)
	if err != nil && !errors.Is(err, ErrTrimmed) && !errors.Is(err, ErrBeyondEnd) {
		return err
	}
	for i, e := range entries {
		if e.GetIndex() <= m.state.Commit && !sameEntry(e, m.entry(e.GetIndex())) {
			return errors.New("a committed entry changed")
		}
		if i > 0 && (e.GetIndex() != entries[i-1].GetIndex()+1 || e.GetTerm() < entries[i-1].GetTerm()) {
			return errors.New("one read mixed two histories")
		}
	}
	return errors.Join(l.Scrub(new(uint64), 1000), l.TrimThrough(m.state.Commit/3))
}

package logstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

const waypointSegmentBytes = 1 << 20

func commandOf(index, term uint64, size int) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Data: record.CommandData(make([]byte, size))}
}

func openOrFail(t *testing.T, open func() (*Log, Recovery, error)) (*Log, Recovery) {
	t.Helper()
	l, found, err := open()
	if err != nil {
		t.Fatal(err)
	}
	return l, found
}

// OpenReadOnly scans the whole segment, and so is the reference.
func TestAWaypointGivesWhatAWholeScanDoes(t *testing.T) {
	options, shortened := Options{SegmentBytes: waypointSegmentBytes, SectorBytes: memdisk.TearBytes, Salt: 7}, 0
	for seed := range uint64(20) {
		random, folder := rand.New(rand.NewPCG(seed, 0)), memdisk.New()
		for range 8 {
			whole, want := openOrFail(t, func() (*Log, Recovery, error) { return OpenReadOnly(folder, options) })
			metered := &meter{FS: folder}
			l, got := openOrFail(t, func() (*Log, Recovery, error) { return Open(metered, options) })
			if !reflect.DeepEqual(got, want) || got.Suspect != "" || l.Last() != whole.Last() ||
				!slices.Equal(l.Terms(), whole.Terms()) || !slices.Equal(l.active().slots, whole.active().slots) {
				t.Fatalf("seed %d: found %+v up to %v, want %+v up to %v", seed, got, l.Last(), want, whole.Last())
			}
			if read := metered.bytesRead.Load(); read > 3*options.strideBytes()/2 {
				t.Fatalf("seed %d: opening read %d bytes", seed, read)
			} else if read < l.active().bytes {
				shortened++
			}
			appendAtRandom(t, l, got.State, random)
			folder.PowerLoss(random)
		}
	}
	if shortened < 40 {
		t.Fatalf("only %d starts used a waypoint", shortened)
	}
}

func TestAWaypointIsPutOffOnlyBriefly(t *testing.T) {
	now := time.Unix(1e9, 0)
	options := Options{SegmentBytes: waypointSegmentBytes, SectorBytes: memdisk.TearBytes, Now: func() time.Time { return now }}
	l, _ := openOrFail(t, func() (*Log, Recovery, error) { return Open(memdisk.New(), options) })
	l.lend(true)
	for index, want := range []bool{true, true, false} {
		if got := l.AppendDuringSync([]*raftpb.Entry{commandOf(uint64(index+1), 1, int(options.strideBytes()))}, State{}); got != want {
			t.Errorf("append %d during one sync: got %t", index+1, got)
		}
		now = now.Add(waypointPatience * 3 / 4)
	}
}

// appendAtRandom now and then replaces entries, changes Local or leaves out a sync.
func appendAtRandom(t *testing.T, l *Log, state State, random *rand.Rand) {
	t.Helper()
	for range random.IntN(100) {
		next := l.Last().Index + 1
		if state.Term = max(state.Term, 1); random.IntN(20) == 0 {
			next, state.Term = next-min(next-1, random.Uint64N(30)), state.Term+1
		}
		if state.Counter, state.Local = state.Counter+1, nil; random.IntN(30) == 0 {
			state.Local = bytes.Repeat([]byte{byte(next)}, random.IntN(50))
		}
		err := l.Append(entriesOf(commandOf(next, state.Term, random.IntN(16<<10))), state)
		if err == nil && random.IntN(4) > 0 {
			err = l.Sync()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

// A log of small entries has a large index, and so fewer waypoints.
func TestAStartReadsLittleOfAFullSizedSegment(t *testing.T) {
	for _, c := range []struct{ entryBytes, mostRead, mostFraming int64 }{{32 << 10, 5 << 20, 1 << 18}, {512, 17 << 20, 2 << 20}} {
		folder := &meter{FS: memdisk.New()}
		open := func() (*Log, Recovery, error) { return Open(folder, Options{}) }
		l, _ := openOrFail(t, open)
		for l.Bytes() < 30<<20 {
			var entries []*raftpb.Entry
			for i := range uint64(256 << 10 / c.entryBytes) {
				entries = append(entries, &raftpb.Entry{Index: new(l.Last().Index + 1 + i), Term: new(uint64(1)), Data: record.CommandData(bytes.Repeat([]byte{1}, int(c.entryBytes)))})
			}
			check(t, errors.Join(l.Append(entries, State{Term: 1}), l.Sync()))
		}
		last, framing := l.Last(), l.Bytes()-int64(l.Last().Index)*c.entryBytes
		check(t, l.Close())
		folder.bytesRead.Store(0)
		l, _ = openOrFail(t, open)
		if read := folder.bytesRead.Load(); l.Last() != last || read > c.mostRead || framing > c.mostFraming {
			t.Errorf("%+v: a start read %d bytes, and found %v of %v; the framing takes %d", c, read, l.Last(), last, framing)
		}
	}
}

func TestDamageBeforeAWaypointIsFoundByAReadAndMended(t *testing.T) {
	const entries, size, damaged = 60, 8 << 10, 5
	options, folder := Options{SegmentBytes: waypointSegmentBytes}, memdisk.New()
	open := func() (*Log, Recovery, error) { return Open(folder, options) }
	l, _ := openOrFail(t, open)
	for index := uint64(1); index <= entries; index++ {
		if err := errors.Join(l.Append(entriesOf(commandOf(index, 1, size)), State{Term: 1}), l.Sync()); err != nil {
			t.Fatal(err)
		}
	}
	at, err := l.Locate(damaged)
	if err = errors.Join(err, l.Close(), folder.FlipByte(at.File, at.Offset, 1)); err != nil {
		t.Fatal(err)
	}

	l, found := openOrFail(t, open)
	if _, err := l.Entries(damaged, damaged+1, 0); found.Suspect != "" || l.Last().Index != entries || err == nil || len(l.Damaged()) != 1 {
		t.Fatalf("found %+v up to %v, and the read gave %v", found, l.Last(), err)
	}
	if err := errors.Join(l.Repair(commandOf(damaged, 1, size)), l.Close()); err != nil {
		t.Fatal(err)
	}
	whole, found := openOrFail(t, func() (*Log, Recovery, error) { return OpenReadOnly(folder, options) })
	if found.Suspect != "" || whole.Last().Index != entries || len(whole.Damaged()) != 0 {
		t.Fatalf("after the repair, a whole scan found %+v up to %v", found, whole.Last())
	}
}

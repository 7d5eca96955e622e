package ids

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// settledNode has kept up with its log, so it has one run for each span.
func settledNode(t testing.TB, span, writes int) *node {
	n, rng := newNode(t, newHistory(), Options{Span: span}), seeded(1)
	for ; writes > 0; writes -= span {
		n.history.grow(rng, min(writes, span))
		n.settle(Spare)
	}
	return n
}

func TestOpenRefusesBadOptions(t *testing.T) {
	for _, o := range []Options{{Span: -1}, {Span: maxSpan + 1}, {Stagger: 1.5}, {Stagger: math.NaN()}} {
		if _, err := Open(memdisk.New(), nil, o); err == nil {
			t.Errorf("opened with span %d and stagger %v", o.Span, o.Stagger)
		}
	}
}

func TestOpenRefusesNewerFormat(t *testing.T) {
	n := settledNode(t, 64, 64)
	name := n.files(derivedPrefix)[0]
	data := n.contents(name)
	binary.LittleEndian.PutUint32(data[len(data)-8:], formatVersion+1)

	n.replace(name, data) // without its checksum, a higher version is only damage
	if n.open(); n.Covered() != 0 {
		t.Fatalf("a damaged run covers %d positions", n.Covered())
	}
	n.replace(name, withFooterChecksum(data))
	if _, err := Open(n.disk, n, n.options); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("got %v", err)
	}
}

func withFooterChecksum(data []byte) []byte {
	if end := len(data) - trailerBytes; end >= 0 {
		if start := end - int(binary.LittleEndian.Uint32(data[end:])); start >= 0 {
			binary.LittleEndian.PutUint32(data[end+8:], crc32.Checksum(data[start:end+8], castagnoli))
		}
	}
	return data
}

func TestRunsOfAnotherLogAreNotUsed(t *testing.T) {
	n := settledNode(t, 64, 200)
	n.sealAndTrim(100)
	n.options.Key[0]++
	if n.open(); n.Covered() != 0 {
		t.Fatalf("covered through %d", n.Covered())
	}
	if err := n.Verify(); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "another log") {
		t.Fatalf("got %v", err)
	}
}

func TestFullUntilWorkHelps(t *testing.T) {
	n := newNode(t, newHistory().grow(seeded(1), 1000), Options{Span: 100, Stagger: 0.25})
	n.apply()
	if !n.Full() || n.Covered() != 175 || n.Urgency() != Pressing {
		t.Fatalf("full: %v at %d, with urgency %d", n.Full(), n.Covered(), n.Urgency())
	}
	n.disk.SetCapacity(1000)
	if _, err := n.Work(1<<20, false); !errors.Is(err, syscall.ENOSPC) || n.disk.Used() != 0 {
		t.Fatalf("a full disk gave %v and kept %d bytes", err, n.disk.Used())
	}
	n.disk.SetCapacity(memdisk.Unlimited)
	n.settle(Spare)
	n.checkEvery(1)
	if n.open(); n.Covered() != 975 {
		t.Fatalf("covered through %d after a restart", n.Covered())
	}
}

func TestACutIsFlushedWithoutMakingAnotherTable(t *testing.T) {
	n := settledNode(t, 1024, 100)
	n.BoundReplay(1<<30, 1)
	if n.settle(Spare); n.spare.Load() != nil {
		t.Fatal("the next table was made long before it is needed")
	}
	if n.open(); n.Covered() != 100 {
		t.Fatalf("a restart knows %d keys", n.Covered())
	}
	n.checkEvery(1)
}

func TestASlowLogHasItsNextTableBeforeAnyFlood(t *testing.T) {
	if n := settledNode(t, DefaultSpan, 10); n.spare.Load() == nil {
		t.Fatal("there is no next table")
	}
}

func TestSealOnAQuietLog(t *testing.T) {
	n := settledNode(t, DefaultSpan, 10)
	n.sealAndTrim(10)
	n.checkEvery(1)
	n.disk.PowerLoss(seeded(1))
	n.open()
	n.checkEvery(1)
}

func TestSealFitsANearlyFullDisk(t *testing.T) {
	n := settledNode(t, 1<<15, 1<<15)
	n.disk.SetCapacity(n.disk.Used() + 100_000) // a whole span needs eight times that
	n.sealAndTrim(3000)
	n.checkEvery(50)
}

func TestSealingMakesFlushingNeedless(t *testing.T) {
	n := newNode(t, newHistory().grow(seeded(1), 1280), Options{Span: 64})
	n.sealAndTrim(1280)
	if s := n.Stats(); s.BytesWritten != s.Bytes || s.Bytes+int64(len(n.contents(topsName))) != n.disk.Used() || s.BytesOwed != 0 || s.Runs != 20 {
		t.Fatalf("%+v, with %d bytes on the disk", s, n.disk.Used())
	}
}

func TestMergesWaitForSpareCapacity(t *testing.T) {
	n := settledNode(t, 64, 64*300)
	if written, err := n.Work(1<<20, false); written != 0 || err != nil || n.Stats().Runs != 300 {
		t.Fatalf("wrote %d (%v), leaving %d runs", written, err, n.Stats().Runs)
	}
	n.settle(Idle)
	if got, want := n.Stats().Runs, 1+2+12; got != want { // 256 + 2*16 + 12 spans
		t.Fatalf("%d runs, want %d", got, want)
	}
	n.checkEvery(101)
}

func TestHarmfulRunsAreMergedInARush(t *testing.T) {
	t.Run("too many", func(t *testing.T) {
		if runs := settledNode(t, 8, 8*2*harmfulRuns).Stats().Runs; runs > harmfulRuns {
			t.Fatalf("%d runs", runs)
		}
	})
	t.Run("read in vain", func(t *testing.T) {
		n, rng := newNode(t, newHistory(), Options{Span: 64}), seeded(1)
		for range 64 * (filteredHistory + 100) {
			key := record.Key{Gateway: 1, ID: randomID(rng.Uint64(), rng.Uint64())}
			must(t, n.check(key, 0))
			n.history.commit(key)
			n.settle(Spare)
		}
		if n.Stats().Runs > 50 {
			t.Fatalf("%d runs", n.Stats().Runs)
		}
	})
}

func TestDamagedDerivedRunIsRebuilt(t *testing.T) {
	n := settledNode(t, 64, 200)
	must(t, n.disk.FlipByte(n.files(derivedPrefix)[0], 20, 1))
	if err := n.check(n.history.key(1), 1); !errors.Is(err, ErrDamaged) || n.Damaged() {
		t.Fatalf("got %v; primary data damaged: %v", err, n.Damaged())
	}
	n.settle(Spare)
	n.checkEvery(1)
}

func TestSealedRunIsRebuiltWhileTheLogHasItsRecords(t *testing.T) {
	n := settledNode(t, 64, 200)
	n.Seal(128)
	n.settle(Spare)
	must(t, n.disk.Remove(n.files(sealedPrefix)[0]))
	if n.open(); !n.Damaged() || n.Sealed() != 0 {
		t.Fatalf("damaged: %v, sealed through %d", n.Damaged(), n.Sealed())
	}
	n.failing = true
	for range 3 {
		_, _ = n.Work(1<<20, false) // a spell of failures must not end the attempts
	}
	n.failing = false
	if n.settle(Spare); n.Damaged() || n.Sealed() != 128 {
		t.Fatalf("damaged: %v, sealed through %d", n.Damaged(), n.Sealed())
	}
	n.checkEvery(1)
}

func TestEveryFlippedByteIsNoticed(t *testing.T) {
	n := settledNode(t, 64, 64)
	n.sealAndTrim(64)
	name := n.files(sealedPrefix)[0]
	for offset := range int64(len(n.contents(name))) {
		must(t, n.disk.FlipByte(name, offset, 0x10))
		if n.open(); !errors.Is(n.Verify(), ErrDamaged) {
			t.Fatalf("a flip at byte %d went unnoticed", offset)
		}
		must(t, n.disk.FlipByte(name, offset, 0x10))
	}
}

func TestEqualHashesAreNotDuplicates(t *testing.T) {
	s, seen := newSecret([32]byte{}), map[uint64]uint32{}
	var first, second record.Key
	for gateway := uint32(1); first.Gateway == 0; gateway++ {
		second.Gateway = gateway
		hash := s.probeFor(second).hash
		first.Gateway, seen[hash] = seen[hash], gateway
	}
	n := newNode(t, newHistory(), Options{Span: 2})
	n.history.commit(first)
	for _, next := range []func(){
		func() {}, // in a table
		func() { n.history.grow(seeded(1), 1) },
		func() { n.sealAndTrim(2) },
	} {
		next()
		n.settle(Idle)
		must(t, errors.Join(n.check(first, 1), n.check(second, 0)))
	}
}

// skippingLog breaks its contract: it leaves records out and reports success.
type skippingLog struct{}

func (skippingLog) TryRead(uint64) (func(), bool) { return nil, true }

func (skippingLog) HoldsSignature(uint64, []byte, uint16) bool { return false }

func (skippingLog) ScanHeads(_, _ uint64, _ func(uint64, *record.Head, int64)) error { return nil }

func (skippingLog) Scan(_, _ uint64, _ func(uint64, *record.Record)) error { return nil }

func TestSkippedRecordsAreAnError(t *testing.T) {
	x, err := Open(memdisk.New(), skippingLog{}, Options{Span: 64})
	must(t, err)
	x.addKey(1, record.Key{Gateway: 1})
	x.Seal(1)
	_, findErr := x.Find(record.Key{Gateway: 1}, nil)
	_, workErr := x.Work(1<<20, false)
	if !errors.Is(findErr, errIncompleteScan) || !errors.Is(workErr, errIncompleteScan) || x.Sealed() != 0 {
		t.Fatalf("Find: %v; Work: %v; sealed through %d", findErr, workErr, x.Sealed())
	}
}

func TestFindWhileEverythingMoves(t *testing.T) {
	n := newNode(t, newHistory().grow(seeded(1), 20_000), Options{Span: 64})
	n.addKey(1, n.history.key(1))
	var stop atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !stop.Load() {
			if _, err := n.Work(4096, true); err != nil {
				t.Error(err)
			}
			n.Seal(n.Covered() * 9 / 10)
			n.trimTo(n.Sealed())
		}
	})
	for seed := range uint64(3) {
		group.Go(func() {
			for rng := seeded(seed); !stop.Load(); {
				covered := n.Covered()
				p := covered - rng.Uint64N(covered)>>rng.IntN(8)
				heads, isNew := make([]record.Head, 2*batchKeys), make([]bool, 2*batchKeys)
				for i := range heads { // some of these are yet to be added
					heads[i].Key = n.history.key(min(p+uint64(i), n.history.last()))
				}
				if n.AreNew(heads, isNew); slices.Contains(isNew[:min(covered+1-p, 2*batchKeys)], true) {
					t.Errorf("from position %d, with %d added, these are new: %v", p, covered, isNew)
					return
				}
				if match, err := n.Find(n.history.key(p), payloadAt(p)); err != nil || match != (Match{Position: p, SamePayload: true}) {
					t.Errorf("the key at %d gave %v, %v", p, match, err)
					return
				}
			}
		})
	}
	for p := uint64(2); p <= n.history.last() && !t.Failed(); {
		if !n.Full() {
			n.addKey(p, n.history.key(p))
			n.BoundReplay(1000, 20_000)
			p++
		}
	}
	stop.Store(true)
	group.Wait()
}

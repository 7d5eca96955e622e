package ids

import (
	"errors"
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

// forgetAndTrim moves the horizon with the trim.
func (n *node) forgetAndTrim(through uint64) {
	n.t.Helper()
	n.history.horizon = max(n.history.horizon, through)
	n.learnHorizon(Plan{RunBytes: 10_000, Tombstones: true})
	n.sealAndTrim(through)
}

// commitNow adds an ID of a gateway, dated some milliseconds after its commit.
func (h *history) commitNow(gateway uint32, ahead int64) {
	position := h.last() + 1
	h.commit(record.Key{Gateway: gateway, ID: timedID(uint64(dateAt(position)+ahead), position, position)})
}

func (n *node) isUndecided(key record.Key) bool {
	match, err := n.Find(key, nil)
	must(n.t, err)
	return match.Forgotten != 0
}

// memory is the bytes of the filters. The other parts of a group are small, and few groups have no filter.
func (n *node) memory() (bytes int) {
	for _, g := range n.view.Load().groups {
		bytes += 64 * len(g.filter)
	}
	return bytes
}

func TestMemoryAndFilesFollowTheRetention(t *testing.T) {
	const span, retained = 256, 8 * 256
	n := newNode(t, newHistory(), Options{Span: span})
	var memory, files [100]int
	for retention := range memory {
		for range 4 * retained / span {
			for i := range uint32(span / 4) {
				n.history.commitNow(1+i%20, 0)
			}
			n.forgetAndTrim(max(n.history.last(), retained) - retained)
			n.settle(Idle)
			memory[retention], files[retention] = max(memory[retention], n.memory()), max(files[retention], len(n.files(filePrefix)))
		}
	}
	if old, young := max(memory[98], memory[99]), max(memory[1], memory[2]); old > young*11/10 {
		t.Errorf("the memory has grown from %d to %d bytes", young, old)
	}
	if old, young := max(files[98], files[99]), max(files[1], files[2]); old > young*11/10 {
		t.Errorf("the files have grown from %d to %d", young, old)
	}
	n.checkEvery(101)
}

func TestAFastClockRaisesNoLimitAndIsForgottenInTheEnd(t *testing.T) {
	const hour = 3600_000
	n := newNode(t, newHistory(), Options{Span: 64})
	n.history.commitNow(1, 0)
	n.history.commitNow(1, hour)
	n.forgetAndTrim(2)
	present := record.Key{Gateway: 1, ID: timedID(uint64(dateAt(3)), 0, 0)}
	if !n.isUndecided(n.history.key(1)) || n.isUndecided(n.history.key(2)) || n.isUndecided(present) {
		t.Fatal("only the first ID should be undecided")
	}
	for range 8 { // enough tombstones for a merge
		n.history.commitNow(2, 0)
		n.SetPlan(Plan{Horizon: n.history.last(), HorizonMilli: dateAt(2) + hour + strayMillis})
		n.sealAndTrim(n.history.last())
	}
	if n.settle(Idle); !n.isUndecided(n.history.key(2)) {
		t.Error("the ID is still kept a day after its date")
	}
}

// `weir write` counts its IDs up in their second half.
func TestALimitIsAWholeID(t *testing.T) {
	n := newNode(t, newHistory(), Options{Span: 64})
	counted := func(i uint64) record.Key { return record.Key{Gateway: 1, ID: timedID(epochMillis, 0, i<<2)} }
	for i := range uint64(1000) {
		n.history.commit(counted(i))
	}
	n.forgetAndTrim(1000)
	if n.open(); !n.isUndecided(counted(999)) || n.isUndecided(counted(1000)) {
		t.Error("the limit is not the last ID")
	}
}

// If the validators' clocks were ahead with a gateway's, the batches' dates do not show its IDs to be strays.
func TestDatesThatProveToBeAheadRaiseNoLimit(t *testing.T) {
	n := newNode(t, newHistory(), Options{Span: 64})
	n.SetPlan(Plan{RunBytes: 1, Tombstones: true})
	for range 10 {
		n.history.commitNow(1, 0)
		n.settle(Idle)
	}
	if len(n.files(stagedPrefix)) == 0 {
		t.Fatal("no tombstone was made ahead")
	}
	const corrected = epochMillis - 365*24*3600_000
	n.SetPlan(Plan{Horizon: 10, HorizonMilli: corrected})
	n.sealAndTrim(10)
	if n.open(); n.isUndecided(record.Key{Gateway: 1, ID: timedID(corrected, 0, 0)}) {
		t.Error("the gateway's new IDs are too old")
	}
	n.checkEvery(1)
}

// One peer has kept the IDs that the other has forgotten, so half of each tombstone would lack some.
func TestATombstoneComesWholeFromOnePeer(t *testing.T) {
	const writes = 150_000 // so that it takes several replies
	h, o, rng := newHistory(), Options{Span: 1 << 18}, seeded(1)
	for range writes / 2 {
		h.commitNow(1, 0)
		h.commit(record.Key{Gateway: 1, ID: randomID(rng.Uint64(), rng.Uint64())})
	}
	forgetful, keeping := newNode(t, h, o), newNode(t, h, o)
	forgetful.forgetAndTrim(writes)
	keeping.SetPlan(Plan{Horizon: writes})
	keeping.sealAndTrim(writes)
	for _, peers := range [][2]*node{{forgetful, keeping}, {keeping, forgetful}} {
		n := newNode(t, h, o)
		n.trimTo(writes)
		if _, err := n.fetch(peers[0], writes); err != nil || n.Sealed() > 0 {
			t.Fatalf("one reply reached %d: %v", n.Sealed(), err)
		}
		n.fetchAll(peers[1], writes)
		n.checkEvery(499)
	}
}

func TestThreeYearsComeInOneReply(t *testing.T) {
	const writes = 2_400_000_000_000
	old, last := newNode(t, newHistory(), Options{}), record.Key{Gateway: 1, ID: timedID(epochMillis, 1, 1)}
	w, err := old.createWriter(shape{tombstone, extent{1, writes}}, "ids-test.tmp")
	must(t, err)
	w.add(new(limitEntry(1, limit{}.raisedTo(sortKeyOf(last)))))
	w.end()
	_, err = w.flush(1 << 20)
	must(t, errors.Join(err, w.commit(w.run.name)))
	old.open()

	n := newNode(t, newHistory(), Options{})
	n.SetPlan(Plan{Horizon: writes})
	_, err = n.fetch(old, writes)
	must(t, err)
	n.open()
	n.addKey(writes+1, record.Key{Gateway: 2})
	if n.settle(Idle); n.Sealed() != writes || n.IsNew(last) || !n.isUndecided(last) || n.memory() > 0 {
		t.Errorf("it has sealed through %d, with %d bytes of filters", n.Sealed(), n.memory())
	}
}

func TestNoLimitPassesTheHorizonsDate(t *testing.T) {
	n := newNode(t, newHistory(), Options{Span: 64})
	n.history.commitNow(1, 25_000)
	n.sealAndTrim(1)
	now := dateAt(1) + 16_000
	n.SetPlan(Plan{Horizon: 1, HorizonMilli: now})
	n.settle(Idle)
	if n.open(); n.Forgotten() != 1 || n.isUndecided(record.Key{Gateway: 1, ID: timedID(uint64(now), 0, 0)}) {
		t.Errorf("%d IDs are forgotten, or a new one is too old", n.Forgotten())
	}
}

func TestAMergeWithNoRoomKeepsNoExpiredID(t *testing.T) {
	const span = 1024
	n := newNode(t, newHistory(), Options{Span: span})
	for range 17 * span {
		n.history.commitNow(1, 0)
	}
	n.sealAndTrim(n.history.last())
	before := n.disk.Used()
	n.disk.SetCapacity(before + before/4)
	n.settle(Idle)
	n.forgetAndTrim(n.history.last())
	if n.settle(Idle); n.disk.Used() > before/2 {
		t.Fatalf("the expired IDs still take %d of %d bytes", n.disk.Used(), before)
	}
	n.checkEvery(101)
}

func TestNoLimitFromTheLogPassesTheHorizonsDate(t *testing.T) {
	for _, madeAhead := range []bool{false, true} {
		n := newNode(t, newHistory(), Options{Span: 64})
		if n.history.commitNow(1, 9_000); madeAhead {
			n.SetPlan(Plan{RunBytes: 1, Tombstones: true})
			n.settle(Idle)
		}
		n.forgetAndTrim(1)
		if n.open(); n.isUndecided(record.Key{Gateway: 1, ID: timedID(uint64(dateAt(1)+1), 0, 0)}) {
			t.Errorf("a new ID is too old; made ahead: %v", madeAhead)
		}
	}
}

package ids

import (
	"math/rand/v2"
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

const outboxSpan = 256

// outboxKey is the nth write of a rush, in which eight gateways send IDs that are
// far behind the time, and many to a second.
func outboxKey(rng *rand.Rand, n uint64) record.Key {
	return record.Key{Gateway: uint32(1 + n%8), ID: timedID(epochMillis+n-1000*(n%8), rng.Uint64(), rng.Uint64())}
}

// restartedInARush has done only the work that cannot wait for spare capacity.
func restartedInARush(t *testing.T, rng *rand.Rand) *node {
	n := newNode(t, newHistory(), Options{Span: outboxSpan})
	for range 2 {
		for range 20*outboxSpan + 100 {
			n.history.commit(outboxKey(rng, n.history.last()))
			n.settle(Spare)
		}
		n.disk.PowerLoss(rng)
		n.open()
		n.settle(Spare)
	}
	return n
}

func (n *node) unloadedGroups() (count int) {
	for _, g := range n.view.Load().groups {
		if !g.loaded {
			count++
		}
	}
	return count
}

func TestAfterARestartOutboxesNeedNeitherFindsNorFilters(t *testing.T) {
	rng := seeded(1)
	n := restartedInARush(t, rng)
	if n.unloadedGroups() == 0 {
		t.Fatal("every filter was loaded, with no capacity to spare")
	}
	for i := range uint64(1000) {
		if !n.IsNew(outboxKey(rng, n.history.last()+i)) {
			t.Fatalf("write %d after the restart needs a Find", i)
		}
	}
	n.checkEvery(1)
	if n.settle(Idle); n.unloadedGroups() > 0 {
		t.Fatal("some filters are never loaded")
	}
}

func TestFiltersAreLoadedInARushOnceLookupsNeedThem(t *testing.T) {
	n := restartedInARush(t, seeded(1))
	before := n.unloadedGroups()
	n.checkEvery(7)
	if n.settle(Spare); n.unloadedGroups() >= before {
		t.Fatalf("%d groups are still not loaded", before)
	}
}

func TestDamagedTopsAreDoneWithout(t *testing.T) {
	n := restartedInARush(t, seeded(1))
	must(t, n.disk.FlipByte(topsName, 20, 1))
	n.open()
	if n.settle(Spare); n.unloadedGroups() > 0 {
		t.Fatal("filters wait for spare capacity, with nothing in their place")
	}
	n.checkEvery(7)
}

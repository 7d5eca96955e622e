package ids

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

func hashedKey(invoice int) record.Key {
	sum := sha256.Sum256(fmt.Append(nil, "invoice-", invoice))
	return record.Key{Gateway: 1, ID: api.ID(sum[:16])}
}

// eachWayToForget gives test a function that trims all and forgets it: from the log, and from sealed runs.
func eachWayToForget(t *testing.T, test func(t *testing.T, n *node, forget func())) {
	for _, sealFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed first: ", sealFirst), func(t *testing.T) {
			n := newNode(t, newHistory(), Options{Span: 4096})
			test(t, n, func() {
				if sealFirst {
					n.sealAndTrim(n.history.last())
				}
				n.history.horizon = n.history.last()
				n.learnHorizon(Plan{})
				n.sealAndTrim(n.history.last())
				n.settle(Idle)
				if n.open(); n.Forgotten() != n.history.last() {
					t.Fatalf("only %d of %d are forgotten", n.Forgotten(), n.history.last())
				}
			})
		})
	}
}

func TestHashesRaiseNoLimit(t *testing.T) {
	eachWayToForget(t, func(t *testing.T, n *node, forget func()) {
		for invoice := range 60_000 {
			n.history.commit(hashedKey(invoice))
		}
		forget()
		for invoice := 60_000; invoice < 160_000; invoice++ {
			if key := hashedKey(invoice); cellOf(sortKeyOf(key)) < untimed && n.doubted(key) {
				t.Fatalf("the new ID %s is too old", key.ID)
			}
		}
		n.checkEvery(97)
	})
}

var longAgo = record.Key{Gateway: 1, ID: timedID(1000, 0, 0)}

// A quiet gateway has only one ID in each tombstone, and that may be such a hash.
func TestOneIDOfAnOldDateRaisesNoLimit(t *testing.T) {
	eachWayToForget(t, func(t *testing.T, n *node, forget func()) {
		n.history.commitNow(1, -3600_000)
		if forget(); n.doubted(longAgo) {
			t.Error("the gateway has a limit")
		}
		n.checkEvery(1)
	})
}

func TestAHashAmongDatedIDsKeepsThemAll(t *testing.T) {
	eachWayToForget(t, func(t *testing.T, n *node, forget func()) {
		for range 500 {
			n.history.commitNow(1, -1000)
			n.history.commitNow(2, -3600_000)
		}
		n.history.commit(hashedKey(1))
		if forget(); n.doubted(longAgo) || !n.doubted(n.history.key(1000)) {
			t.Error("only the gateway without a hash should have a limit")
		}
		n.checkEvery(1)
	})
}

func TestNoLimitPassesTheHorizonsDate(t *testing.T) {
	n := newNode(t, newHistory(), Options{Span: 64})
	n.history.commitNow(1, 25_000)
	n.sealAndTrim(1)
	now := dateAt(1) + 16_000
	n.SetPlan(Plan{Horizon: 1, HorizonMilli: now})
	n.settle(Idle)
	if n.open(); n.Forgotten() != 1 || n.doubted(record.Key{Gateway: 1, ID: timedID(uint64(now), 0, 0)}) {
		t.Errorf("%d IDs are forgotten, or a new one is too old", n.Forgotten())
	}
}

package ids

import (
	"errors"
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

// rush commits rising IDs of a few gateways, and does only the work that is due.
func (n *node) rush(writes int) {
	n.SetPlan(Plan{Hold: true})
	for i := range writes {
		if n.history.commitNow(1+uint32(i%4), 0); i%int(n.span/4) == 0 {
			n.apply()
			n.BoundReplay(1<<30, 1)
			n.settle(Spare)
		}
	}
	n.settle(Spare)
}

func TestARushWritesOnlyOutlinesAndSpareTimeTheRest(t *testing.T) {
	const span, writes = 8192, 4 * 8192
	n := newNode(t, newHistory(), Options{Span: span})
	if n.rush(writes); n.Stats().BytesWritten > writes/4 {
		t.Fatalf("%d keys took %d bytes", writes, n.Stats().BytesWritten)
	}
	n.checkEvery(97)
	n.settle(Idle)
	if n.open(); len(n.files(outlinePrefix)) > 0 {
		t.Fatalf("spare time left %v", n.files(outlinePrefix))
	}
	n.checkEvery(97)
}

func TestAfterARestartOnlyTheOutlinesThatLookupsNeedAreReadAgain(t *testing.T) {
	const span, writes = 8192, 4 * 8192
	n := newNode(t, newHistory(), Options{Span: span})
	n.rush(writes)
	outlines := len(n.files(outlinePrefix))
	n.disk.PowerLoss(seeded(1))
	if n.open(); n.Covered() != writes {
		t.Fatalf("the index covers only %d", n.Covered())
	}
	n.settle(Spare)
	if !n.IsNew(record.Key{Gateway: 1, ID: timedID(uint64(dateAt(writes+20)), 0, 0)}) {
		t.Error("a later ID needs a lookup")
	}
	const position = writes / 3
	if _, err := n.FindCopy(&record.Record{Key: n.history.key(position)}); !errors.Is(err, ErrRebuilding) || n.Awaited() {
		t.Fatalf("an ingress's search got %v, and a rebuild is awaited: %v", err, n.Awaited())
	}
	if err := n.check(n.history.key(position), position); !errors.Is(err, ErrRebuilding) {
		t.Fatalf("a retry got %v", err)
	}
	n.settle(Spare)
	if err := n.check(n.history.key(position), position); err != nil || len(n.files(outlinePrefix)) != outlines-1 {
		t.Fatalf("a retry got %v, and %d of %d outlines are left", err, len(n.files(outlinePrefix)), outlines)
	}
	n.settle(Idle)
	n.checkEvery(97)
}

func TestHeldRunsShareABudgetWithTheFilters(t *testing.T) {
	const span = 8192
	n := newNode(t, newHistory(), Options{Span: span})
	for range 60 {
		if n.rush(span); n.view.Load().memory > spillBudget*span {
			t.Fatalf("after %d keys the index holds %d bytes", n.Covered(), n.view.Load().memory)
		}
	}
	n.checkEvery(997)
}

// After a restart, each random ID would otherwise wait for the whole rush to be read again.
func TestARunWithARandomIDIsWritten(t *testing.T) {
	n := newNode(t, newHistory(), Options{Span: 64})
	n.history.commit(record.Key{Gateway: 1, ID: randomID(1, 2)})
	if n.rush(63); len(n.files(outlinePrefix)) > 0 {
		t.Fatalf("it has %v", n.files(outlinePrefix))
	}
}

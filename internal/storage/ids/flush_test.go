package ids

import (
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

func TestOnlyGatewaysThatWriteSpaceTheFlushes(t *testing.T) {
	n := newNode(t, newHistory(), Options{Span: 1024})
	n.history.commit(record.Key{Gateway: 1_000_000, ID: timedID(epochMillis, 1, 1)})
	n.apply()
	n.BoundReplay(1, 1)
	n.settle(Idle) // each flush goes by the gateways of the last
	n.history.commit(record.Key{Gateway: 1_000_000, ID: timedID(epochMillis, 2, 1)})
	n.apply()
	if n.BoundReplay(watermarkCost-1, 1); n.Urgency() != Idle {
		t.Fatal("a flush is due before the log has paid for its watermark")
	}
	if n.BoundReplay(1, 1); n.Urgency() != Due {
		t.Fatal("no flush is due")
	}
}

// One entry, or one piece of a catch-up, may fill many tables.
func TestTablesThatWaitTogetherAreFlushedTogether(t *testing.T) {
	n := newNode(t, newHistory().grow(seeded(1), 20*64), Options{Span: 64})
	for position := uint64(1); position <= n.history.last(); position++ {
		if n.addKey(position, n.history.key(position)); position == 10 {
			n.BoundReplay(1<<20, 1)
			_, err := n.Work(1<<20, false) // so that the next run starts inside a table
			must(t, err)
		}
	}
	n.settle(Spare)
	if runs := n.Stats().Runs; runs != 2 {
		t.Fatalf("%d runs, want one for the cut and one for the rest", runs)
	}
	n.checkEvery(1)
	n.disk.PowerLoss(seeded(1))
	if n.open(); n.Covered() != n.history.last() || n.saved.through != n.history.last() {
		t.Fatalf("a restart finds keys through position %d, and tops through %d", n.Covered(), n.saved.through)
	}
	n.checkEvery(1)
	n.settle(Idle)
	n.checkEvery(1)
}

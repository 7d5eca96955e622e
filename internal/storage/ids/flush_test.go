package ids

import (
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

func TestOnlyGatewaysThatWriteSpaceTheFlushes(t *testing.T) {
	n := newNode(t, newHistory(), Options{Span: 1024})
	n.history.commit(record.Key{Gateway: 1_000_000, ID: timedID(epochMillis, 1, 1)})
	n.apply()
	if n.BoundReplay(watermarkCost-1, 1); n.Urgency() != Idle {
		t.Fatal("a flush is due before the log has paid for its watermark")
	}
	if n.BoundReplay(1, 1); n.Urgency() != Due {
		t.Fatal("no flush is due")
	}
}

package ids

import (
	"bytes"
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

func TestLaterFromSkipsOnlyWhatHoldsNoLaterID(t *testing.T) {
	rng := seeded(1)
	n := newNode(t, newHistory(), Options{Span: outboxSpan})
	var own []uint64 // the positions of a gateway that seldom writes
	for i := range uint64(30 * outboxSpan) {
		key := record.Key{Gateway: 1, ID: timedID(epochMillis+100*i, rng.Uint64(), rng.Uint64())}
		if i%(10*outboxSpan) == 7 {
			key.Gateway, own = 2, append(own, i+1)
		}
		n.history.commit(key)
		n.settle(Idle)
	}
	for range 2 {
		for i, position := range own {
			key := n.history.key(position)
			from := n.LaterFrom(key, position+1)
			if i == len(own)-1 {
				if from != 0 {
					t.Errorf("the gateway's newest ID calls for a search from %d", from)
				}
			} else if next := n.history.key(own[i+1]); from <= position || from > own[i+1] || bytes.Compare(next.ID[:], key.ID[:]) <= 0 {
				t.Errorf("after position %d the search begins at %d, and the next ID is at %d", position, from, own[i+1])
			}
		}
		n.disk.PowerLoss(rng)
		n.open()
		n.settle(Idle)
	}
}

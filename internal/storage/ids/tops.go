package ids

import (
	"math/bits"
	"sync/atomic"

	"github.com/weirlog/weir/internal/base/prefetch"
)

// maxTops keeps them in the processor's own cache. See journal/the-index-at-a-million.md.
const maxTops = 1 << 16

// tops holds the highest first half of a timed ID, by gateway, some of which
// share a place. It covers all that was added since Open, so an ID that comes
// in order is known to be new without a hash or a cache miss.
type tops []atomic.Uint64

func newTops(span uint64) tops { return make(tops, min(1<<bits.Len64(span), maxTops)) }

func topOf[T any](tops []T, gateway uint32) *T { return &tops[int(gateway)&(len(tops)-1)] }

// add also notes which keys were in order.
func (t tops) add(probes []probe) {
	for i := range probes {
		prefetch.ForWriting(topOf(t, probes[i].gateway))
	}
	for i := range probes {
		p := &probes[i]
		top := topOf(t, p.gateway)
		if p.inOrder = p.cell < untimed && p.high > top.Load(); p.inOrder {
			storeShared(top, p.high)
		}
	}
}

// ruleOut reports that a key is new, given the groups whose keys did not all pass through the tops.
func (t tops) ruleOut(k sortKey, untopped groups) bool {
	at := cellOf(k)
	if at >= untimed || k.high <= topOf(t, k.gateway).Load() {
		return false
	}
	for _, g := range untopped {
		if g.cover.holds(at) {
			return false
		}
	}
	return true
}

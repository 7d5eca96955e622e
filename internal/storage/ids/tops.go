package ids

import "math/bits"

const maxTops = 1 << 16

// tops holds the highest first half of a timed ID, by gateway, some of which
// share a place. It covers all that was added since Open, so an ID that comes
// in order is known to be new without a hash or a cache miss.
type tops struct {
	highest []uint64
	// unbroken is the latest positions, back to any that came from a peer instead.
	unbroken extent
}

func newTops(span uint64) tops {
	return tops{highest: make([]uint64, min(1<<bits.Len64(span), maxTops))}
}

func topOf(highest []uint64, gateway uint32) *uint64 { return &highest[int(gateway)&(len(highest)-1)] }

func (t *tops) covers(g *group) bool { return t.unbroken.first <= g.first && g.last <= t.unbroken.last }

func (t *tops) add(first uint64, probes []probe) {
	if first != t.unbroken.last+1 {
		t.unbroken.first = first
	}
	t.unbroken.last = first + uint64(len(probes)) - 1
	for i := range probes {
		if top := topOf(t.highest, probes[i].gateway); probes[i].cell < untimed {
			*top = max(*top, probes[i].high)
		}
	}
}

// ruleOut reports that neither the tables nor the groups hold a key.
func (t *tops) ruleOut(k sortKey, gs groups) bool {
	at := cellOf(k)
	if at >= untimed || k.high <= *topOf(t.highest, k.gateway) {
		return false
	}
	for _, g := range gs {
		if !t.covers(g) && g.cover.holds(at) {
			return false
		}
	}
	return true
}

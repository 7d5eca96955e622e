package ids

import (
	"testing"

	"github.com/weirlog/weir/internal/storage/record"
)

// hasLater goes on from where each call has ended, as an outbox does.
func (n *node) hasLater(key record.Key, from uint64) bool {
	for from <= n.history.last() {
		found, through, err := n.HasLater(key, from, n.history.last())
		if must(n.t, err); found {
			return true
		}
		from = through + 1
	}
	return false
}

func TestALaterIDIsFoundThroughRestartsAndTrims(t *testing.T) {
	const span, gateways = 64, 40
	for seed := range uint64(6) {
		rng, n, trimmed := seeded(seed), newNode(t, newHistory(), Options{Span: span}), uint64(0)
		newest := map[uint32]uint64{}
		for range 12 {
			for range 20 + rng.IntN(3*span) {
				// Each gateway's IDs rise, within one second, and often only in their second half.
				position, gateway := n.history.last()+1, 1+uint32(rng.IntN(gateways))
				n.history.commit(record.Key{Gateway: gateway, ID: timedID(epochMillis+position/200, 0, position<<8)})
				newest[gateway] = position
				n.settle(Idle)
			}
			switch through := max(trimmed, n.history.last()-10); rng.IntN(4) {
			case 0:
				n.sealAndTrim(through)
				trimmed = through
			case 1:
				n.forgetAndTrim(through)
				trimmed = through
			case 2:
				n.disk.PowerLoss(rng)
				n.open()
				n.apply()
			}
			for position := uint64(1); position <= n.history.last(); position++ {
				key := n.history.key(position)
				if found := n.hasLater(key, position+1); found != (position < newest[key.Gateway]) {
					t.Fatalf("seed %d: after position %d of %d, with %d trimmed, the search gave %t", seed, position, n.history.last(), trimmed, found)
				}
			}
		}
	}
}

func TestALaterIDThatIsDatedPast2109IsFound(t *testing.T) {
	const span, year2200 = 64, 230 * 31_557_600_000
	n := newNode(t, newHistory(), Options{Span: span})
	n.history.commit(record.Key{Gateway: 2, ID: timedID(year2200, 0, 1)})
	for i := range uint64(5 * span) {
		n.history.commit(record.Key{Gateway: 1, ID: timedID(epochMillis+i, 0, 1)})
		n.settle(Idle)
	}
	check := func(when string) {
		if !n.hasLater(record.Key{Gateway: 2, ID: timedID(epochMillis, 0, 1)}, 1) {
			t.Errorf("it is missed %s", when)
		}
	}
	check("in the log")
	n.sealAndTrim(2 * span)
	check("among the sealed IDs")
	n.forgetAndTrim(4 * span)
	check("behind the horizon")
}

package ingress

import (
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// maxWaitingCharges take a millisecond or two to apply.
	maxWaitingCharges = 16 << 10
	// chargesInCache is how many have their gateways fetched together.
	chargesInCache = 256
)

// charges is the committed writes that the gate has yet to hear of. They wait for its next step,
// since an applier that waited for a step at each entry would fall behind whenever the cores are busy.
type charges struct {
	made, taken []flow.Charge // Committed's and the steps'

	mu      sync.Mutex
	waiting []flow.Charge
	since   time.Time
}

// Committed takes each committed batch, from one goroutine, and charges its gateways,
// whichever validator their writes entered by. It answers nothing: OnGrant does that.
func (in *Ingress) Committed(now time.Time, batch *record.Batch) {
	c, gateways := &in.charges, in.State.Gateways.View()
	c.made = c.made[:0]
	for i := range batch.Heads { // this loop has no branch on a weight, so it fetches many at once
		gateway := batch.Heads[i].Gateway
		c.made = append(c.made, flow.Charge{Gateway: gateway, Weight: gateways.Brief(gateway).Weight})
	}
	c.mu.Lock()
	if len(c.waiting) == 0 {
		c.since = now
	}
	for i, charge := range c.made {
		if charge.Weight > 0 {
			charge.Amount = float32(batch.Heads[i].Size()) / charge.Weight
			c.waiting = append(c.waiting, charge)
		}
	}
	full := len(c.waiting) >= maxWaitingCharges
	if c.mu.Unlock(); full {
		in.steps.Do(in.takeCharges)
	}
}

// takeCharges begins each step that asks the gate anything, or moves its clock.
func (in *Ingress) takeCharges() {
	c := &in.charges
	c.mu.Lock()
	c.taken, c.waiting = c.waiting, c.taken[:0]
	since := c.since
	if c.mu.Unlock(); len(c.taken) > 0 && !in.behind {
		in.gate.Advance(since)
		for some := range slices.Chunk(c.taken, chargesInCache) {
			in.gate.ChargeAll(some)
		}
	}
}

package ingress

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// logPatience is how long after a receipt the log may take to show its write.
	logPatience = 50 * time.Millisecond
	// maxEarlySpans is far more than gather in the second after which the log counts as behind.
	maxEarlySpans = 1 << 14
	// With mostDueCharges waiting, the applier takes them itself.
	mostDueCharges = 1 << 15
)

// span is the positions from first until just before end.
type span struct{ first, end uint64 }

// chargedPositions lets a write be charged once, by the local log or, while that is late, by its receipt.
// If only the log counted, every pause in applying it would let a flood in for free.
type chargedPositions struct {
	// through is the last that the log has shown.
	through uint64
	// awaited is a position whose receipt came at awaitedSince.
	awaited      uint64
	awaitedSince time.Time
	// early has later ones, in order.
	early []span
}

// addEarly reports whether a receipt is to charge for a candidate's positions.
func (c *chargedPositions) addEarly(now time.Time, positions span) bool {
	position := positions.first
	if c.awaited <= c.through {
		c.awaited, c.awaitedSince = position, now
	}
	last := len(c.early) - 1
	switch {
	case position <= c.through || now.Sub(c.awaitedSince) < logPatience:
		return false
	case len(c.early) == maxEarlySpans || last >= 0 && position < c.early[last].end:
		return false
	case last >= 0 && position == c.early[last].end:
		c.early[last].end = positions.end
	default:
		c.early = append(c.early, positions)
	}
	return true
}

// addLogged calls charge for each part of a span that no receipt has charged for.
func (c *chargedPositions) addLogged(logged span, charge func(span)) {
	from := logged.first
	for _, early := range c.early {
		if end := min(early.first, logged.end); from < end {
			charge(span{from, end})
		}
		from = max(from, early.end)
	}
	if from < logged.end {
		charge(span{from, logged.end})
	}
	c.through = logged.end - 1
	c.early = slices.DeleteFunc(c.early, func(early span) bool { return early.end <= logged.end })
}

// dueCharges carries the log's charges from the applier to whichever goroutine next uses the gate, since the applier has no time to spare.
type dueCharges struct {
	// making is Committed's own.
	making []flow.Charge

	any    atomic.Bool
	mu     sync.Mutex
	posted chargeList

	taking sync.Mutex // guards the rest
	taken  chargeList
	parts  [][]flow.Charge
	fork   flow.Fork
}

// chargeList has one charge for each record of some batches.
type chargeList struct {
	batches []loggedBatch
	charges []flow.Charge
}

type loggedBatch struct {
	span
	at time.Time
}

// Committed takes each committed batch, from one goroutine, and charges its gateways,
// whichever validator their writes entered by. It answers nothing: OnGrant does that.
func (in *Ingress) Committed(now time.Time, batch *record.Batch) {
	due, gateways := &in.due, in.State.Gateways.View()
	charges := slices.Grow(due.making[:0], len(batch.Heads))[:len(batch.Heads)]
	for i := 0; i < len(charges); {
		gateway, size := batch.Heads[i].Gateway, 0
		weight := cmp.Or(gateways.Brief(gateway).Weight, 1) // its registration may be yet to be applied
		first, end := batch.SignedWith(i)
		for ; i < end; i++ {
			size, charges[i] = size+batch.Heads[i].Size(), flow.Charge{Gateway: gateway, Weight: weight}
		}
		charges[first].Amount = float32(size) / weight // a bundle is charged as it was judged, as one write
	}
	due.making = charges
	due.mu.Lock()
	due.posted.batches = append(due.posted.batches, loggedBatch{span{batch.First, batch.First + uint64(len(charges))}, now})
	due.posted.charges = append(due.posted.charges, charges...)
	full := len(due.posted.charges) >= mostDueCharges
	due.any.Store(true)
	if due.mu.Unlock(); full {
		in.takeCharges(true)
	}
}

// takeCharges runs between steps. Unless it must, it does not wait for another goroutine that is doing the same.
func (in *Ingress) takeCharges(must bool) {
	due := &in.due
	if must {
		due.taking.Lock()
	} else if !due.any.Load() || !due.taking.TryLock() {
		return
	}
	defer due.taking.Unlock()
	due.mu.Lock()
	due.taken, due.posted = due.posted, chargeList{due.taken.batches[:0], due.taken.charges[:0]}
	due.any.Store(false)
	due.mu.Unlock()
	due.parts = due.parts[:0]
	in.step(func() {
		charges := due.taken.charges
		for _, batch := range due.taken.batches {
			in.charged.addLogged(batch.span, func(part span) {
				if !in.behind {
					due.parts = append(due.parts, charges[part.first-batch.first:part.end-batch.first])
				}
			})
			in.gate.Advance(batch.at)
			charges = charges[batch.end-batch.first:]
		}
		in.gate.Fork(&due.fork)
	})
	for _, part := range due.parts {
		due.fork.ChargeAll(part)
	}
	due.fork.LetGo()
}

// chargeForOthers stands in for Committed while the local log is behind. With only
// its own receipts to go by, each such ingress would give a flooder a whole share.
func (in *Ingress) chargeForOthers(c *wire.Charges) {
	if c == nil || !in.behind {
		return
	}
	gateways := in.State.Gateways.View()
	for i, gateway := range c.Gateways[:min(len(c.Gateways), len(c.Writes), len(c.Bytes))] {
		// One whose registration is yet to be applied cannot write here.
		if weight := gateways.Brief(gateway).Weight; weight > 0 {
			in.gate.SetWeight(gateway, weight)
			in.gate.ChargeRun(gateway, float32(c.Bytes[i])/weight, c.Writes[i])
		}
	}
}

// charge takes the first of a candidate's writes to be settled, and charges for them all.
func (in *Ingress) charge(now time.Time, w *slot, verdict wire.Receipt_Verdict, position uint64) {
	switch verdict {
	case wire.Receipt_COMMITTED:
		if first := position - uint64(w.nth); in.behind || in.charged.addEarly(now, span{first, first + uint64(w.count)}) {
			in.gate.Charge(w.gateway, w.charge)
		}
	case wire.Receipt_OUT_OF_ORDER: // it is so only because another was refused
	case wire.Receipt_NO_ROOM, wire.Receipt_NOT_PROPOSED, wire.Receipt_NOT_CHECKED:
		accountOf(in.gate, w.novelty).Charge(w.gateway, w.charge)
	default:
		in.chargeRepeat(now, w)
	}
}

package ingress

import (
	"cmp"
	"slices"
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

// addEarly reports whether a receipt is to charge for the position.
func (c *chargedPositions) addEarly(now time.Time, position uint64) bool {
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
		c.early[last].end++
	default:
		c.early = append(c.early, span{position, position + 1})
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

// Committed takes each committed batch, from one goroutine, and charges its gateways,
// whichever validator their writes entered by. It answers nothing: OnGrant does that.
func (in *Ingress) Committed(now time.Time, batch *record.Batch) {
	gateways := in.State.Gateways.View()
	in.charges = in.charges[:0]
	for i := range batch.Heads {
		head := &batch.Heads[i]
		weight := cmp.Or(gateways.Brief(head.Gateway).Weight, 1) // its registration may be yet to be applied
		in.charges = append(in.charges, flow.Charge{Gateway: head.Gateway, Amount: float32(head.Size()) / weight, Weight: weight})
	}
	in.steps.Do(func() {
		in.charged.addLogged(span{batch.First, batch.First + uint64(len(batch.Heads))}, func(due span) {
			if !in.behind {
				in.gate.Advance(now)
				in.gate.ChargeAll(in.charges[due.first-batch.First : due.end-batch.First])
			}
		})
	})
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

// charge takes a write that has been settled.
func (in *Ingress) charge(now time.Time, w *slot, verdict wire.Receipt_Verdict, position uint64) {
	switch verdict {
	case wire.Receipt_COMMITTED:
		if in.behind || in.charged.addEarly(now, position) {
			in.gate.Charge(w.gateway, w.charge)
		}
	case wire.Receipt_OUT_OF_ORDER: // it is so only because another was refused
	case wire.Receipt_NO_ROOM, wire.Receipt_NOT_PROPOSED, wire.Receipt_NOT_CHECKED:
		in.account(w.novelty).Charge(w.gateway, w.charge)
	default:
		in.chargeRepeat(now, w)
	}
}

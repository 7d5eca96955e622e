package ingress

import (
	"slices"
	"sort"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
)

// settle takes a receipt, which may span Forwards.
func (in *Ingress) settle(now time.Time, receipt *wire.Receipt) {
	sent, end := in.session.sent, receipt.First+uint64(receipt.Count)
	for _, f := range sent[sort.Search(len(sent), func(i int) bool { return sent[i].first+uint64(len(sent[i].slots)) > receipt.First }):] {
		if f.first >= end {
			return
		}
		first := max(receipt.First, f.first)
		from, to := int(first-f.first), int(min(end-f.first, uint64(len(f.slots))))
		in.Timings.Note(host.Awaiting, now.Sub(f.since), to-from)
		if receipt.Verdict == wire.Receipt_COMMITTED {
			in.waits.note(now, now.Sub(f.openedAt))
		}
		for i := from; i < to; i += int(f.slots[i].count - f.slots[i].nth) {
			in.gate.Prefetch(f.slots[i].gateway)
		}
		for i := from; i < to; i++ {
			if !f.slots[i].settled {
				in.settleWrite(now, f, i, receipt.Verdict, receipt.Position+f.first+uint64(i)-receipt.First)
			}
		}
	}
}

func (in *Ingress) settleWrite(now time.Time, f *forward, i int, verdict wire.Receipt_Verdict, position uint64) {
	s, w := in.session, &f.slots[i]
	f.unsettled--
	w.settled, s.held = true, s.held.Minus(w.amount())
	first := in.release(f, i)
	if first {
		if in.charge(now, w, verdict, position); in.isNoDemand(verdict) {
			s.demand.Withdraw(w.offer, int(w.size)) // or it would lower the pace of new writes
		}
	}
	if verdict == wire.Receipt_COMMITTED {
		in.answerCommitted(w, position)
	} else {
		in.finish(w, first, in.result(verdict, position, w))
	}
}

// release ends a candidate's hold on its share. It reports whether this write is the first of it to do so.
func (in *Ingress) release(f *forward, i int) (first bool) {
	w := &f.slots[i-int(f.slots[i].nth)]
	if w.released {
		return false
	}
	w.released = true
	accountOf(in.gate, w.novelty).Release(w.gateway, w.charge)
	return true
}

// finish takes the last that this validator will learn of a write that this attempt is not known to have committed.
func (in *Ingress) finish(w *slot, first bool, result api.Result) {
	switch {
	case !first:
	case result.Outcome == api.Unknown:
		in.attempts.doubt(w.attempt)
	default:
		in.attempts.remove(w.attempt)
	}
	if onlyAsksForARetry(&result) && in.attempts.has(w.attempt) {
		doubtRefusal(&result)
	}
	in.answer(w, result)
}

func (in *Ingress) forgetSettled() {
	s := in.session
	s.sent = slices.DeleteFunc(s.sent, func(f *forward) bool {
		settled := f.unsettled == 0
		if settled {
			keepSpare(&in.spares.slots, f.slots, maxSpareSlots)
		}
		return settled
	})
	s.expecting = s.expecting && s.inFlight()
}

// isNoDemand reports whether a write has proved to need nothing of which the cluster is short.
func (in *Ingress) isNoDemand(verdict wire.Receipt_Verdict) bool {
	switch verdict {
	case wire.Receipt_DUPLICATE, wire.Receipt_CONFLICT, wire.Receipt_VOIDED, wire.Receipt_TOO_OLD, wire.Receipt_NO_UUID, wire.Receipt_RETIRED_KEY,
		wire.Receipt_UNBUNDLE, wire.Receipt_TWICE_IN_BUNDLE, wire.Receipt_LATE:
		return !in.gate.Strained() // it takes as much of the cores and the ceiling as a new write
	default:
		return verdict == wire.Receipt_LOOKUPS_BUSY
	}
}

func (in *Ingress) result(verdict wire.Receipt_Verdict, position uint64, w *slot) api.Result {
	switch verdict {
	case wire.Receipt_DUPLICATE:
		return api.Result{Outcome: api.Committed, Position: position, Duplicate: true, Bundles: in.State.Gateways.View().AllowsBundles(w.gateway), Pace: in.gate.Pace(w.gateway, w.usualCharge())}
	case wire.Receipt_CONFLICT:
		result := invalid(api.Conflict, "id", "this gateway has committed another payload under the same ID")
		result.Position, result.Pace = position, in.gate.Pace(w.gateway, w.usualCharge())
		return result
	case wire.Receipt_VOIDED:
		result := invalid(api.Conflict, "id", "this gateway has cancelled the write, by committing a void under the same ID")
		result.Position, result.Void, result.Pace = position, true, in.gate.Pace(w.gateway, w.usualCharge())
		return result
	case wire.Receipt_TOO_OLD:
		result := invalid(api.TooOld, "id", "the log has forgotten this gateway's IDs of that age, so the write may have committed long ago and be in the backup; if not, it never will")
		result.Position, result.Pace = position, in.gate.Pace(w.gateway, w.usualCharge())
		return result
	case wire.Receipt_NO_UUID:
		return invalid(api.Malformed, "id", "lacks a UUID's version and variant; derive it from a reference and a time, or give a hash those of a UUIDv8")
	case wire.Receipt_RETIRED_KEY:
		return retiredKey
	case wire.Receipt_UNBUNDLE:
		result := partlyKnown
		result.Pace = in.gate.Pace(w.gateway, w.usualCharge())
		return result
	case wire.Receipt_TWICE_IN_BUNDLE:
		return twiceInABundle
	case wire.Receipt_LATE:
		return late
	case wire.Receipt_NOT_PROPOSED:
		return in.gate.Refuse(api.NoLeader, w.gateway, w.usualCharge())
	case wire.Receipt_NOT_CHECKED:
		return in.gate.Refuse(api.CatchingUp, w.gateway, w.usualCharge())
	case wire.Receipt_OUT_OF_ORDER:
		return in.gate.Refuse(api.OutOfOrder, w.gateway, w.usualCharge())
	case wire.Receipt_LOOKUPS_BUSY:
		return in.gate.Refuse(api.LookupsBusy, w.gateway, w.usualCharge())
	case wire.Receipt_NO_ROOM:
		return in.gate.Refuse(api.OverCapacity, w.gateway, w.usualCharge())
	}
	return in.gate.Unknown(api.LeaderLost)
}

// expire answers the writes that have waited too long. That settles nothing: they
// keep their credit, as they may still commit.
func (in *Ingress) expire(now time.Time) {
	for _, f := range in.session.sent {
		for ; f.expired < len(f.slots); f.expired++ {
			switch w := &f.slots[f.expired]; {
			case w.request == nil:
			case now.Before(w.request.deadline):
				return
			default:
				in.answer(w, in.gate.Unknown(api.TimedOut))
			}
		}
	}
}

package ingress

import (
	"slices"
	"sort"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/record"
)

// settle takes a receipt, which may span Forwards.
func (in *Ingress) settle(now time.Time, receipt *wire.Receipt) {
	sent, end := in.session.sent, receipt.First+uint64(receipt.Count)
	for _, f := range sent[sort.Search(len(sent), func(i int) bool { return sent[i].first+uint64(len(sent[i].slots)) > receipt.First }):] {
		if f.first >= end {
			return
		}
		first := max(receipt.First, f.first)
		slots := f.slots[first-f.first : min(end-f.first, uint64(len(f.slots)))]
		in.Timings.Note(host.Awaiting, now.Sub(f.since), len(slots))
		in.numbers = in.numbers[:0]
		for i := range slots {
			in.numbers = append(in.numbers, slots[i].gateway)
		}
		in.gate.Prefetch(in.numbers)
		for i := range slots {
			if w := &slots[i]; !w.settled {
				f.unsettled--
				in.settleWrite(now, w, receipt.Verdict, receipt.Position+first-receipt.First+uint64(i))
			}
		}
	}
}

func (in *Ingress) settleWrite(now time.Time, w *slot, verdict wire.Receipt_Verdict, position uint64) {
	s := in.session
	w.settled, s.held = true, s.held.Minus(record.OneWrite(int(w.size)))
	in.account(w.novelty).Release(w.gateway, w.charge)
	in.charge(now, w, verdict, position)
	if in.isNoDemand(verdict) {
		s.demand.Withdraw(w.offer, int(w.size)) // or it would lower the pace of new writes
	}
	in.finish(w, in.result(verdict, position, w))
}

// finish takes the last that this validator will learn of a write, which may have been answered already.
func (in *Ingress) finish(w *slot, result api.Result) {
	if result.Outcome == api.Unknown {
		in.attempts.doubt(w.attempt)
	} else if result.Outcome != api.Committed || result.Duplicate {
		if others := in.attempts.withdraw(w.attempt); others && onlyAsksForARetry(&result) {
			doubtRefusal(&result)
		}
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
	case wire.Receipt_DUPLICATE, wire.Receipt_CONFLICT, wire.Receipt_VOIDED, wire.Receipt_TOO_OLD, wire.Receipt_NO_UUID, wire.Receipt_RETIRED_KEY:
		return !in.gate.Strained() // it takes as much of the cores and the ceiling as a new write
	default:
		return verdict == wire.Receipt_LOOKUPS_BUSY
	}
}

func (in *Ingress) result(verdict wire.Receipt_Verdict, position uint64, w *slot) api.Result {
	switch verdict {
	case wire.Receipt_COMMITTED, wire.Receipt_DUPLICATE:
		return api.Result{Outcome: api.Committed, Position: position, Duplicate: verdict == wire.Receipt_DUPLICATE, Pace: in.gate.Pace(w.gateway, w.charge)}
	case wire.Receipt_CONFLICT:
		result := invalid(api.Conflict, "id", "this gateway has committed another payload under the same ID")
		result.Position, result.Pace = position, in.gate.Pace(w.gateway, w.charge)
		return result
	case wire.Receipt_VOIDED:
		result := invalid(api.Conflict, "id", "this gateway has cancelled the write, by committing a void under the same ID")
		result.Position, result.Void, result.Pace = position, true, in.gate.Pace(w.gateway, w.charge)
		return result
	case wire.Receipt_TOO_OLD:
		result := invalid(api.TooOld, "id", "the log has forgotten this gateway's IDs of that age, so the write may have committed long ago and be in the backup; if not, it never will")
		result.Position, result.Pace = position, in.gate.Pace(w.gateway, w.charge)
		return result
	case wire.Receipt_NO_UUID:
		return invalid(api.Malformed, "id", "lacks a UUID's version and variant; derive it from a reference and a time, or give a hash those of a UUIDv8")
	case wire.Receipt_RETIRED_KEY:
		return retiredKey
	case wire.Receipt_NOT_PROPOSED:
		return in.gate.Refuse(api.NoLeader, w.gateway, w.charge)
	case wire.Receipt_NOT_CHECKED:
		return in.gate.Refuse(api.CatchingUp, w.gateway, w.charge)
	case wire.Receipt_OUT_OF_ORDER:
		return in.gate.Refuse(api.OutOfOrder, w.gateway, w.charge)
	case wire.Receipt_LOOKUPS_BUSY:
		return in.gate.Refuse(api.LookupsBusy, w.gateway, w.charge)
	case wire.Receipt_NO_ROOM:
		return in.gate.Refuse(api.OverCapacity, w.gateway, w.charge)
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

func (in *Ingress) answer(w *slot, result api.Result) {
	r := w.request
	if r == nil {
		return
	}
	result.Pace = flow.Favoured(result.Pace, r.favour)
	w.request, r.results[w.at] = nil, result
	in.tally.count(&result)
	if r.unanswered--; r.unanswered == 0 {
		in.finished = append(in.finished, r)
	} else if r.onPart != nil {
		if r.known = append(r.known, w.at); len(r.known) == 1 {
			in.advanced = append(in.advanced, r)
		}
	}
}

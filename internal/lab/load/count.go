package load

import (
	"time"
	"unique"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/report"
)

const (
	// firstTryWithin is how soon after its arrival a first try must be acknowledged.
	firstTryWithin    = time.Second
	smallRequestBytes = 32 << 10
)

func (s *shard) tally(g *group, at time.Duration) *report.Tally {
	slot := report.Slot{Second: int(at / time.Second), Phase: s.schedule.Load().phase(at), Group: g.index}
	if s.lastTally == nil || slot != s.lastSlot {
		if s.tallies[slot] == nil {
			s.tallies[slot] = &report.Tally{}
		}
		s.lastSlot, s.lastTally = slot, s.tallies[slot]
	}
	return s.lastTally
}

// demand is the bytes a second that a gateway offers at a time of arrival.
func (s *shard) demand(gw *gateway, at time.Duration) uint64 {
	schedule := s.schedule.Load()
	rate := schedule.rates[gw.group.index][min(schedule.phase(at), len(schedule.spans)-1)]
	return uint64(rate*gw.weight*gw.group.RecordBytes()*report.DemandUnit) + 1
}

func (s *shard) countArrival(gw *gateway, at time.Duration) {
	s.outboxes.add(at, 1)
	t := s.tally(gw.group, at)
	t.Offered++
	demand := s.demand(gw, at)
	gw.leftovers.arrive(gw.unborn.seq, demand, gw.waiting())
	if gw.forged(gw.unborn.seq) {
		return
	}
	s.activity.Asked.Set(at)
	if gw.leftovers.held {
		t.DrainingDemand.Add(demand)
	} else {
		t.Demand.Add(demand)
	}
}

// leftovers tells whether a gateway is still draining what a busier phase left
// in its outbox. It then asks for all that it can get, whatever its new rate. A
// gateway that falls behind at a steady rate has no such excuse, so one that is
// light and starved still counts as light.
type leftovers struct {
	demand uint64 // at the last arrival
	held   bool
	from   uint32 // the first write to arrive behind them
}

func (l *leftovers) arrive(seq uint32, demand uint64, waiting int) {
	if waiting == 0 {
		l.held = false
	} else if demand < l.demand && !l.held {
		l.held, l.from = true, seq
	}
	l.demand = demand
}

// delay reports whether a write that is still in the outbox arrived behind them.
func (l *leftovers) delay(seq uint32) bool { return l.held && seq >= l.from }

func (s *shard) countAnswer(r *request, w *write, result *api.Result, now time.Duration) {
	t := s.tally(r.group, w.due)
	t.Attempts++
	lag := r.signed - w.due
	t.Lag.AddWait(lag)
	// No machine sends a whole period's writes in the instant that they are due.
	if lag > max(report.LateAfter, r.group.Arrivals.Every/2) {
		t.Late++
	}
	if w.Purpose == check.Honest {
		s.activity.Asked.Set(w.due)
	}
	if w.returning {
		t.Returns++
		if result.Outcome == api.Committed || result.Outcome == api.Invalid {
			t.ReturnsAccepted++
		}
	}
	switch result.Outcome {
	case api.Committed:
		t.Ack.AddWait(now - w.due)
		if w.Purpose == check.Honest {
			s.countAck(r, w, result, now)
		}
		if w.Purpose == check.Resend {
			s.tally(r.group, now).Resend.AddWait(now - w.resentAt)
		}
		return
	case api.Refused:
		t.Refused++
		if result.Reason != reasonUnreachable {
			t.Refusal.AddWait(now - w.due)
		}
	case api.Invalid:
		t.Invalid++
	default:
		t.Unknown++
	}
	// The reason may point into a connection's buffer.
	t.AddReason(unique.Make(result.Reason).Value(), 1)
}

// countAck counts a write's first acknowledgement.
func (s *shard) countAck(r *request, w *write, result *api.Result, now time.Duration) {
	s.activity.Acked.Set(now)
	if !result.Duplicate {
		// A large request takes time to arrive and be verified, before it is accepted.
		if len(r.writes)*int(r.group.RecordBytes()) <= smallRequestBytes {
			s.activity.Committed(r.sent, now)
		}
		s.options.Observer.Acked(result.Position, s.start.Add(now))
	}
	if !w.Retry && now-w.arrived <= firstTryWithin {
		t := s.tally(r.group, w.arrived)
		t.FirstTry++
		if !w.behind {
			t.FirstTryDemand.Add(s.demand(w.gateway, w.arrived))
		}
	}
	t := s.tally(r.group, now)
	t.Settle.AddWait(now - w.arrived)
	if now-w.due <= *r.group.Timeout {
		t.Goodput++
	}
}

const outboxStep = 10 * time.Millisecond

// outboxes counts the writes that gateways hold, by the step in which they arrived.
type outboxes struct {
	total  int64
	counts []int32
	oldest int // no earlier step holds any
}

func (o *outboxes) add(arrived time.Duration, change int32) {
	step := int(arrived / outboxStep)
	for len(o.counts) <= step {
		o.counts = append(o.counts, 0)
	}
	o.counts[step] += change
	o.total += int64(change)
	o.oldest = min(o.oldest, step)
}

func (o *outboxes) oldestAge(now time.Duration) time.Duration {
	if o.total == 0 {
		return 0
	}
	for o.counts[o.oldest] == 0 {
		o.oldest++
	}
	return now - time.Duration(o.oldest)*outboxStep
}

package load

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/report"
)

const (
	// firstTryWithin is how soon after its arrival a first try must be acknowledged.
	firstTryWithin    = time.Second
	smallRequestBytes = 32 << 10
)

// stretch is the tally of one group and region for the times from one up to another.
type stretch struct {
	*report.Tally
	from, to time.Duration
	// demand is what a gateway offers for each unit of its weight, if its senders each have a share of 1.
	demand float64
}

// tally finds a stretch among the last two, which nearly always hold it. It is valid until the next call.
func (s *shard) tally(g *group, region int, at time.Duration) *stretch {
	recent := &s.recent[region*len(s.arrivals)+g.index]
	for i := range recent {
		if recent[i].from <= at && at < recent[i].to {
			return &recent[i]
		}
	}
	schedule := s.schedule.Load()
	slot := report.Slot{Second: int(at / time.Second), Phase: schedule.phase(at), Group: g.index, Region: region}
	if s.tallies[slot] == nil {
		s.tallies[slot] = &report.Tally{}
	}
	rate := schedule.rates[g.index][min(slot.Phase, len(schedule.spans)-1)]
	from, to := schedule.bounds(slot.Phase)
	recent[1], recent[0] = recent[0], stretch{
		Tally: s.tallies[slot], from: max(from, at.Truncate(time.Second)), to: min(to, at.Truncate(time.Second)+time.Second),
		demand: rate * float64(*g.Outboxes) * g.RecordBytes() * report.DemandUnit / *g.Weight,
	}
	return &recent[0]
}

func (t *stretch) demandOf(g *sender) uint64 { return uint64(t.demand*g.share) + 1 }

func (s *shard) countArrival(g *sender, at time.Duration) {
	s.outboxes.add(at, 1)
	t := s.tally(g.group, int(g.region), at)
	t.Offered++
	demand := t.demandOf(g)
	g.leftovers.arrive(g.unborn.seq, demand, g.waiting())
	if g.forged(g.unborn.seq) {
		return
	}
	s.activity.Asked.Set(at)
	if g.leftovers.held {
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

// countAnswers counts a request's attempts. It adds up a row of like failures before it looks for their reason.
func (s *shard) countAnswers(r *request, answer results, now time.Duration) {
	var (
		in       *report.Tally
		reason   api.Reason
		failures int64
	)
	for i := range r.writes {
		w, result := &r.writes[i], answer.at(i)
		t := s.tally(r.group, r.region, w.due).Tally
		heard := now
		if r.link.failedAt != 0 && i >= r.link.failedFrom && len(answer) > 1 {
			heard = r.link.failedAt
		}
		if s.countAnswer(t, r, w, result, heard); result.Outcome == api.Committed {
			continue
		}
		if failures > 0 && (t != in || result.Reason != reason) {
			in.AddReason(reason, failures)
			failures = 0
		}
		in, reason, failures = t, result.Reason, failures+1
	}
	if failures > 0 {
		in.AddReason(reason, failures)
	}
}

func (s *shard) countAnswer(t *report.Tally, r *request, w *write, result *api.Result, now time.Duration) {
	t.Attempts++
	lag := r.ready - w.due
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
		if w.Purpose == check.Resend {
			s.tally(r.group, r.region, now).Resend.AddWait(now - w.resentAt)
		}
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
}

// countAck counts a write's first acknowledgement.
func (s *shard) countAck(r *request, w *write, result *api.Result, now time.Duration) {
	s.activity.Acked.Set(now)
	if !result.Duplicate {
		// A large request takes time to arrive and be verified, before it is accepted.
		if max(len(r.writes), len(r.gathered))*int(r.group.RecordBytes()) <= smallRequestBytes {
			s.activity.Committed(r.sent, now)
		}
		s.options.Observer.Acked(result.Position, now)
	}
	if !w.Retry && now-w.arrived <= firstTryWithin {
		t := s.tally(r.group, r.region, w.arrived)
		t.FirstTry++
		if !w.behind {
			t.FirstTryDemand.Add(t.demandOf(w.sender))
		}
	}
	t := s.tally(r.group, r.region, now)
	if t.Settle.AddWait(now - w.arrived); w.sender.timed != nil {
		t.Verdict.AddWait(now - w.arrived)
	}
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

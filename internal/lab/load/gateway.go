package load

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// gateway is what changes about a gateway. Its outbox is again, and then the
// writes from unsent up to unborn.
type gateway struct {
	*identity
	again          []write
	unsent, unborn cursor
	lastTick       uint64
	leftovers      leftovers

	pacer    pace.Pacer // stays unpaced unless the gateway obeys hints
	checkIns pace.CheckIns
	wake     time.Duration
	answered time.Duration // when the pacer last heard
	told     bool          // the next attempt answers a refusal's hint
	stirred  bool

	heavy   bool // its requests may be too many for one shard to sign and send
	lane    *lane
	ownLane lane
}

func (g *gateway) waiting() int { return len(g.again) + int(g.unborn.seq-g.unsent.seq) }

// write is one attempt, with what is needed to judge its answer.
type write struct {
	check.Attempt
	gateway   *gateway
	arrived   time.Duration
	due       time.Duration
	resentAt  time.Duration // when a resend was first due
	tick      uint64        // of its ID
	turn      uint32        // among all its group's writes
	retries   int
	returning bool
	behind    bool // it arrived behind leftovers
	outbox    api.OutboxReport
	// A retry keeps its signature. In an outage retries outnumber the scenario's rate.
	isSigned  bool
	signature [api.SignatureBytes]byte
}

// isNew reports whether the write is still in its gateway's outbox, rather than
// a copy of one that was acknowledged.
func (w *write) isNew() bool { return w.Purpose == check.Honest || w.Purpose == check.Forged }

func (s *shard) sendAgain(w write) {
	w.gateway.again = append(w.gateway.again, w)
	s.stir(w.gateway)
}

// pump sends as much of a gateway's outbox as its policy allows.
func (s *shard) pump(gw *gateway, now time.Duration) {
	waiting, resent := gw.waiting(), 0
	if waiting == 0 {
		gw.pacer.Idle(now)
	}
	for waiting > 0 {
		count, allowed := min(waiting, s.room()*gw.group.batchLimit()), time.Duration(0)
		if count <= 0 {
			s.stir(gw)
			break
		}
		if gw.group.Retry.Policy == scenario.Hint {
			next := gw.pacer.Next()
			if gw.pacer.Paced() {
				allowed = max(next, gw.answered)
			}
			if count = gw.pacer.Take(now, count, s.random.Float64()); count == 0 {
				if next < gw.wake {
					gw.wake = next
					s.wakes.push(next, gw)
				}
				break
			}
		}
		for range count {
			var w write
			if resent < len(gw.again) {
				w, resent = gw.again[resent], resent+1
			} else {
				w = s.takeUnsent(gw)
			}
			w.due, w.returning = max(w.due, allowed), gw.told
			if !gw.group.NoReports {
				w.outbox = api.NewOutboxReport(int64(waiting-count), now-w.arrived)
				w.outbox.TimeUS = s.start.Add(now).UnixMicro()
			}
			s.pack(gw.lane, &w)
		}
		waiting, gw.told = waiting-count, false
	}
	gw.again = slices.Delete(gw.again, 0, resent)
	if waiting == 0 {
		gw.wake = never
	}
	if gw.lane.open != nil && gw.lane.inFlight == 0 {
		s.dispatch(gw.lane, gw.lane.freed)
	}
}

// checkIn reports the outbox of a gateway that is held back, as the clients do.
func (s *shard) checkIn(gw *gateway, now time.Duration) {
	if gw.group.NoReports || !gw.checkIns.Stale(now, &gw.pacer) || !gw.checkIns.Due(now, uint32(gw.waiting())) {
		return
	}
	oldest := s.schedule.Load().arrival(gw.group, gw.unsent.mark)
	if len(gw.again) > 0 {
		oldest = gw.again[0].arrived
	}
	request := api.NewCheckIn(gw.name, api.NewOutboxReport(int64(gw.waiting()), now-oldest))
	request.TimeUS = s.start.Add(now).UnixMicro()
	signature := gw.signer.Sign(request.Signed(s.options.LogID))
	request.Signature = signature[:]
	s.options.Observer.CheckIn(request)
}

func (s *shard) takeUnsent(gw *gateway) write {
	at := s.schedule.Load().arrival(gw.group, gw.unsent.mark)
	w := write{gateway: gw, arrived: at, due: at, tick: gw.nextTick(s.start.Add(at))}
	part := s.options.Population.part
	w.turn = (gw.group.turns.Add(1)-1)*uint32(part.Of) + uint32(part.Index)
	w.Key = check.Key{Gateway: gw.index, Seq: gw.unsent.seq}
	w.behind = gw.leftovers.delay(w.Seq)
	if gw.forged(w.Seq) {
		w.Purpose = check.Forged
	}
	gw.advance(&gw.unsent)
	return w
}

// react is what a gateway does about an answer.
func (s *shard) react(w *write, result *api.Result, endpoint int, now time.Duration) {
	gw := w.gateway
	if gw.group.Retry.Policy == scenario.Hint {
		if wait, alone := pace.Alone(result, w.retries); alone {
			gw.pacer.Skip()
			w.Retry, w.retries, w.due = true, w.retries+1, now+wait
			s.delayed.push(w.due, *w)
			s.stir(gw)
			return
		}
		gw.pacer.Answer(now, result, s.random.Float64())
		gw.answered = now
		if result.Outcome == api.Committed && !result.Duplicate {
			gw.checkIns.Counted(now, w.outbox.Waiting)
		}
		gw.told = gw.told || result.Outcome == api.Refused && result.RetryAfterMS > 0
	}
	if gw.pacer.Paced() || gw.lane.open != nil {
		s.stir(gw)
	}
	failed := result.Outcome == api.Refused || result.Outcome == api.Unknown
	if failed && s.retry(*w, now) {
		return
	}
	if w.isNew() {
		s.outboxes.add(w.arrived, -1)
	}
	if w.Purpose == check.Honest && result.Outcome == api.Committed {
		w.Position = result.Position
		s.followUp(*w, endpoint, now)
	}
}

// longestBackoff keeps a doubled wait from overflowing.
const longestBackoff = time.Hour

// retry reports whether the gateway keeps a write that failed.
func (s *shard) retry(w write, now time.Duration) bool {
	retry := w.gateway.group.Retry
	w.Retry, w.due = true, now
	w.retries++
	switch {
	case retry.Policy == scenario.Hint:
		s.sendAgain(w)
	case retry.Policy == scenario.Blind && w.retries <= retry.Times:
		wait := float64(retry.After)
		if retry.Double {
			wait = min(wait*float64(uint64(1)<<min(w.retries-1, 63)), float64(longestBackoff)) * (0.5 + s.random.Float64())
		}
		w.due += time.Duration(wait)
		s.delayed.push(w.due, w)
	default:
		return false
	}
	return true
}

// followUp does whatever the scenario asks for after a first acknowledgement.
func (s *shard) followUp(w write, endpoint int, now time.Duration) {
	gw := w.gateway
	if gw.draw(w.Seq, drawReadBack) < gw.group.ReadBack {
		s.options.Observer.ReadBack(Receipt{w.Attempt, gw.name, w.id(), endpoint})
	}
	w.Retry, w.retries, w.isSigned = false, 0, false
	if gw.draw(w.Seq, drawConflict) < gw.group.Conflicts {
		w.Purpose, w.due = check.Conflict, now
		s.sendAgain(w)
	}
	if gw.draw(w.Seq, drawResend) < gw.group.Resend.Fraction {
		w.Purpose, w.due = check.Resend, now+gw.group.Resend.After
		w.resentAt = w.due
		s.delayed.push(w.due, w)
	}
}

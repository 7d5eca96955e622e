package load

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// sender is a gateway, or one of its outboxes. Its backlog is again, and then the
// writes from unsent up to unborn.
type sender struct {
	identity
	again          []write
	unsent, unborn cursor
	lastTick       uint64
	leftovers      leftovers
	wake           time.Duration
	lane           *lane
	order          *order // nil unless the group is ordered
	timed          *timed // nil unless the group has a deadline
	told           bool   // the next attempt answers a refusal's hint
	stirred        bool
	heavy          bool // its requests may be too many for one shard to sign and send

	pacer    pace.Pacer // stays unpaced unless the sender obeys hints
	checkIns pace.CheckIns
	answered time.Duration // when the pacer last heard
	ownLane  lane
}

// fresh counts the writes that have arrived and never been taken.
func (g *sender) fresh() int { return int(g.unborn.seq - g.unsent.seq) }

func (g *sender) waiting() int { return len(g.again) + g.fresh() + len(g.order.unsent()) }

// write is one attempt, with what is needed to judge its answer.
type write struct {
	check.Attempt
	sender    *sender
	arrived   time.Duration
	due       time.Duration
	resentAt  time.Duration // when a resend was first due
	counted   time.Duration // when waiting was
	tick      uint64        // of its ID
	turn      uint32        // among all its group's writes
	waiting   uint32        // what its sender had left
	retries   int32
	returning bool
	behind    bool // it arrived behind leftovers
	unbundled bool // it has been refused for its bundle
	insists   bool // it is sent although it is overdue, since the log will judge it
}

// isNew reports whether the write is still in its sender's backlog, rather than
// a copy of one that was acknowledged.
func (w *write) isNew() bool { return w.Purpose == check.Honest || w.Purpose == check.Forged }

func (s *shard) sendAgain(w *write) {
	w.sender.again = append(w.sender.again, *w)
	if s.stir(w.sender); w.sender.timed != nil && !w.insists {
		s.askBy(w.sender, w.overdueAt())
	}
}

// pump sends as much of a sender's backlog as its policy allows.
func (s *shard) pump(g *sender, now time.Duration) {
	if g.order != nil {
		s.sendFreely(g, len(g.again), now)
		s.sendInOrder(g, now)
	} else if g.timed != nil && g.hasInTime(now) {
		s.sendNewest(g, now)
	} else if g.waiting() > 0 {
		s.sendFreely(g, g.waiting(), now)
	} else {
		g.pacer.Idle(now)
	}
	if g.waiting() == 0 {
		g.wake = never
	}
	if g.lane.open != nil && g.lane.inFlight == 0 {
		s.dispatch(g.lane, g.lane.freed)
	}
}

// sendFreely sends up to so many writes, in no order.
func (s *shard) sendFreely(g *sender, wanted int, now time.Duration) {
	for wanted > 0 {
		count, allowed := s.allow(g, wanted, now)
		if count == 0 {
			return
		}
		left := g.waiting() - count
		for range count {
			w := s.place(g)
			if len(g.again) == 0 {
				s.takeFresh(g, w)
			} else if g.timed != nil {
				*w = pop(&g.again)
			} else if *w = g.again[0]; len(g.again) > 1 {
				g.again = g.again[1:]
			} else {
				g.again = g.again[:0] // keeps the room for a light sender's next retry
			}
			w.leave(allowed, left, now)
			s.pack(g.lane, w.due)
		}
		wanted, g.told = wanted-count, false
	}
}

// leave readies a write whose sender could not have sent it before a time, and has so many left.
func (w *write) leave(allowed time.Duration, left int, now time.Duration) {
	w.due, w.returning, w.waiting, w.counted = max(w.due, allowed), w.sender.told, uint32(left), now
}

// allow returns how many of some writes may go now, and since when. If none may, the sender is pumped again later.
func (s *shard) allow(g *sender, wanted int, now time.Duration) (count int, since time.Duration) {
	if count = s.withinRoom(g, wanted); count == 0 || g.group.Retry.Policy != scenario.Hint {
		return count, 0
	}
	since = g.allowedFrom()
	if count = g.pacer.Take(now, count, s.random.Float64()); count == 0 {
		s.wakeAt(g, g.pacer.Next())
	}
	return count, since
}

// withinRoom returns how many of some writes the shard has room for. If none, the sender is pumped again at the next step.
func (s *shard) withinRoom(g *sender, wanted int) int {
	count := max(min(wanted, s.room(g.group.batchLimit)), 0)
	if count == 0 {
		s.stir(g)
	}
	return count
}

// allowedFrom is when the pacer first allowed what it gives next.
func (g *sender) allowedFrom() time.Duration {
	if !g.pacer.Paced() {
		return 0
	}
	return max(g.pacer.Next(), g.answered)
}

func (s *shard) wakeAt(g *sender, at time.Duration) {
	if at < g.wake {
		g.wake = at
		s.wakes.push(at, g)
	}
}

func (s *shard) takeFresh(g *sender, w *write) {
	at := s.schedule.Load().arrival(g.group, g.unsent.expectedCount)
	*w = write{sender: g, arrived: at, due: at, tick: g.nextTick(s.sinceEpoch + at)}
	if turns := g.group.turns; turns != nil {
		part := s.options.Population.part
		w.turn = (turns.Add(1)-1)*uint32(part.Of) + uint32(part.Index)
	}
	w.Key = check.Key{Sender: g.index, Seq: g.unsent.seq}
	w.behind, w.Interleaved = g.leftovers.delay(w.Seq), g.group.derived || *g.group.Outboxes > 1 || g.timed != nil
	w.Last = w.lastTry()
	if g.forged(w.Seq) {
		w.Purpose = check.Forged
	}
	g.advance(&g.unsent)
}

// hear gives the pacer a result, unless that holds back only its own write, for the time returned.
func (s *shard) hear(w *write, result *api.Result, now time.Duration) (wait time.Duration, alone bool) {
	g := w.sender
	if wait, alone = pace.Alone(result, int(w.retries)); alone {
		g.pacer.Skip()
		return wait, true
	}
	g.pacer.Answer(now, result, s.random.Float64())
	g.answered = max(g.answered, now)
	if result.Outcome == api.Committed && !result.Duplicate {
		g.checkIns.Counted(now, w.waiting)
	}
	g.told = g.told || result.Outcome == api.Refused && result.RetryAfterMS > 0
	return 0, false
}

// react is what a sender does about the answer to a write that keeps no order.
func (s *shard) react(r *request, w *write, result *api.Result, now time.Duration) {
	g := w.sender
	w.insists = w.insists && result.Reason != api.Late
	w.unbundled = w.unbundled || result.Reason == api.Unbundle
	if r.group.Retry.Policy == scenario.Hint {
		wait, alone := s.hear(w, result, now)
		if alone || g.pacer.Paced() {
			s.stir(g)
		}
		if alone {
			w.failed(now + wait)
			s.delayed.push(w.due, *w)
			return
		}
	}
	if (result.Outcome == api.Refused || result.Outcome == api.Unknown) && !w.Last {
		s.retry(w, now)
	} else {
		s.settle(r, w, result, now)
	}
}

// failed readies a write for its next attempt.
func (w *write) failed(due time.Duration) {
	w.Retry, w.due = true, due
	w.retries++
	w.Last = w.lastTry()
}

func (w *write) lastTry() bool {
	retry := &w.sender.group.Retry
	return retry.Policy == scenario.None || retry.Policy == scenario.Blind && int(w.retries) >= retry.Times
}

// longestBackoff keeps a doubled wait from overflowing.
const longestBackoff = time.Hour

func (s *shard) retry(w *write, now time.Duration) {
	retry := &w.sender.group.Retry
	if w.failed(now); retry.Policy == scenario.Hint {
		s.sendAgain(w)
		return
	}
	wait := float64(retry.After)
	if retry.Double {
		wait = min(wait*float64(uint64(1)<<min(w.retries-1, 63)), float64(longestBackoff)) * (0.5 + s.random.Float64())
	}
	w.due += time.Duration(wait)
	s.delayed.push(w.due, *w)
}

// settle takes a write's last result, and does whatever the scenario asks for after a first acknowledgement.
func (s *shard) settle(r *request, w *write, result *api.Result, now time.Duration) {
	if w.isNew() {
		s.outboxes.add(w.arrived, -1)
	}
	if w.Purpose != check.Honest || result.Outcome != api.Committed {
		return
	}
	s.countAck(r, w, result, now)
	g := w.sender
	w.Position = result.Position
	if g.chosen(w.Seq, drawReadBack, r.group.ReadBack) {
		s.options.Observer.ReadBack(Receipt{w.Attempt, g.name(), w.id(), r.group.way.validator(r.endpoint)})
	}
	if r.group.sample != nil {
		r.group.sample.offer(w, s.random.Uint64())
	}
	if g.chosen(w.Seq, drawConflict, r.group.Conflicts) {
		s.sendAgain(new(w.repeat(check.Conflict, now)))
	}
	if g.chosen(w.Seq, drawResend, r.group.Resend.Fraction) {
		due := now + r.group.Resend.After
		s.delayed.push(due, w.repeat(check.Resend, due))
	}
}

// repeat returns the first attempt at another use of an acknowledged write's ID.
func (w *write) repeat(purpose check.Purpose, due time.Duration) write {
	again := *w
	again.Purpose, again.Retry, again.retries, again.due, again.resentAt = purpose, false, 0, due, due
	again.Last = again.lastTry()
	return again
}

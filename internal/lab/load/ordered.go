package load

import (
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
)

var outOfOrder = api.Result{Outcome: api.Refused, Reason: api.OutOfOrder}

// order is the state of a sender that keeps its writes in order, as an outbox does. Its requests form a sequence, which
// goes to one validator. Once it hears of a failure it sends no more. When all the earlier writes have
// committed, it gives up the requests behind the failure, and begins a new sequence from there.
type order struct {
	// Of writes, those before done are settled, and those before sent have left.
	writes     []write
	done, sent int
	// givenUp counts the requests that were given up, and are yet to be answered.
	givenUp  int
	halted   bool
	lastSent time.Duration
	next     api.Order
	flying   []*request // of the sequence, in order
	requests pace.Requests
	turn     int  // picks its validator
	held     bool // the pacer or the line keeps a write waiting
}

// link is what an ordered request has besides.
type link struct {
	api.Order
	turn  int
	first int // its place among its sender's writes
	// The writes from failedFrom on were in a first part, which came at failedAt.
	failedFrom int
	failedAt   time.Duration
	permit     pace.Permit
	// assumed is the outcome that its writes were given, if the sender did not wait for its answer.
	assumed  api.Outcome
	answered time.Duration
	landed   bool
}

func (o *order) unsent() []write {
	if o == nil {
		return nil
	}
	return o.writes[o.sent:]
}

func (o *order) halt(r *request) {
	o.halted = o.halted || r.link.assumed == ""
}

// gather readies enough writes for a request, and drops those that are settled.
func (s *shard) gather(g *sender, count int) {
	o := g.order
	if o.givenUp == 0 && o.done > len(o.writes)/2 {
		for _, r := range o.flying {
			r.link.first -= o.done
		}
		o.writes, o.sent, o.done = o.writes[:copy(o.writes, o.writes[o.done:])], o.sent-o.done, 0
	}
	for len(o.unsent()) < count {
		o.writes = append(o.writes, write{})
		s.takeFresh(g, &o.writes[len(o.writes)-1])
	}
}

func (s *shard) sendInOrder(g *sender, now time.Duration) {
	o := g.order
	if o.held {
		o.requests.Waited(now)
	} else if g.waitingInOrder() > 0 {
		o.requests.Arrive(now)
	}
	for g.waitingInOrder() > 0 && !o.halted {
		if due := o.lastSent + pace.Gather; due > now && len(o.flying) > 0 && g.waitingInOrder() < g.group.batchLimit {
			o.held = false
			s.wakeAt(g, due)
			return
		} else if !s.sendNext(g, now) {
			break
		}
	}
	o.held = g.waitingInOrder() > 0
}

func (g *sender) waitingInOrder() int { return len(g.order.unsent()) + g.fresh() }

// sendNext reports whether the sender may make a request now, and if so makes it.
func (s *shard) sendNext(g *sender, now time.Duration) bool {
	o := g.order
	s.gather(g, 1)
	if due := o.unsent()[0].due; due > now {
		s.wakeAt(g, due)
		return false
	}
	wanted, allowed := s.withinRoom(g, min(g.waitingInOrder(), g.group.batchLimit)), g.allowedFrom()
	if wanted == 0 {
		return false
	}
	size := wireBytes(int(g.group.MeanPayloadBytes()))
	permit, full := o.requests.Take(now, wanted, func(int) int { return size }, pace.InOrder, s.random.Float64())
	count := permit.Writes
	if count == 0 {
		if !full {
			s.wakeAt(g, g.pacer.Next())
		}
		return false
	}
	if len(o.flying) == 0 {
		o.next = api.Order{Sequence: uuid.New(), Epoch: s.options.Epoch}
		if g.waitingInOrder() >= pace.SpreadFrom {
			o.turn++
		}
	} else if count < g.group.batchLimit {
		allowed = max(allowed, min(o.lastSent+pace.Gather, now))
	}
	s.gather(g, count)
	o.lastSent = now
	r := s.newRequest(g)
	r.link = link{Order: o.next, turn: o.turn, first: o.sent, permit: permit}
	r.writes = append(r.writes, o.unsent()[:count]...)
	s.writesOut, o.sent, o.next.Offset = s.writesOut+count, o.sent+count, o.next.Offset+uint32(count)
	left := g.waiting()
	for i := range r.writes {
		// Waiting for more writes or for the line is the sender's own choice.
		r.writes[i].leave(max(allowed, g.answered), left, now)
		r.deadline = max(r.deadline, r.writes[i].due+*g.group.Timeout)
	}
	o.flying, s.ready, g.told = append(o.flying, r), append(s.ready, r), false
	return true
}

// land takes the answer to an ordered request, and acts on all that are now next in line.
func (s *shard) land(r *request) {
	g := r.writes[0].sender
	o := g.order
	o.requests.Land(r.link.permit, r.link.answered-r.ready, !silent(&r.results[0]))
	if r.results[0].Outcome == api.Committed {
		o.requests.Committed(r.link.permit, r.link.answered-r.ready)
	}
	r.link.landed, g.answered = true, max(g.answered, r.link.answered)
	if s.stir(g); r.results[len(r.results)-1].Outcome != api.Committed {
		o.halt(r)
	}
	if r.link.assumed != "" {
		s.checkOvertaken(r, 0, r.link.assumed)
		o.givenUp--
		s.recycle(r)
	}
	for len(o.flying) > 0 && o.flying[0].link.landed {
		first := o.flying[0]
		o.flying = slices.Delete(o.flying, 0, 1)
		s.collect(first)
		s.recycle(first)
	}
}

// collect takes the results of a sequence's oldest request.
func (s *shard) collect(r *request) {
	o, now := r.writes[0].sender.order, r.link.answered
	for i := range r.writes {
		w, result := &r.writes[i], r.results.at(i)
		s.record(r, i, result)
		if result.Outcome == api.Committed {
			s.hear(w, result, now)
		} else if heard := r.link.failedAt; heard != 0 && i == r.link.failedFrom { // its pause has begun already
			o.requests.Break(heard, r.link.permit, result, s.random.Float64())
		} else {
			o.requests.Break(now, r.link.permit, result, s.random.Float64())
		}
		if result.Outcome == api.Committed || result.Outcome == api.Invalid {
			s.settle(r, w, result, now)
			o.done++
		} else {
			wait, alone := pace.Alone(result, int(w.retries))
			o.writes[o.done].failed(now + wait)
			w.sender.told = !alone && result.Outcome == api.Refused && result.RetryAfterMS > 0
		}
		if result.Outcome != api.Committed {
			s.giveUp(r, i, now)
			return
		}
	}
}

// giveUp ends a sequence at a write that has failed. Only that failure says anything of the cluster.
func (s *shard) giveUp(r *request, failed int, now time.Duration) {
	g, failure := r.writes[0].sender, r.results.at(failed)
	o, behind := g.order, outOfOrder
	if failure.Outcome == api.Unknown {
		behind = timedOut
	}
	if failure.Scope == api.ScopeValidator || silent(failure) {
		o.turn++
	}
	for i := failed + 1; i < len(r.writes); i++ {
		if result := r.results.at(i); result.Outcome != api.Committed {
			s.record(r, i, result)
		}
	}
	for i := failed; i < len(r.writes) && r.results.at(i).Reason == api.Unbundle; i++ {
		o.writes[r.link.first+i].unbundled = true
	}
	s.checkOvertaken(r, failed+1, behind.Outcome)
	for _, later := range o.flying {
		for i := range later.writes {
			s.record(later, i, &behind)
		}
		if later.link.assumed = behind.Outcome; later.link.landed {
			s.checkOvertaken(later, 0, behind.Outcome)
			s.recycle(later)
		} else {
			o.givenUp++
		}
	}
	for i := r.link.first + failed + 1; i < o.sent; i++ {
		o.writes[i].failed(now)
		o.writes[i].retries = 0 // it has not had its own turn
		g.pacer.Skip()
	}
	o.flying, o.sent, o.halted = o.flying[:0], o.done, false
}

// checkOvertaken shows the ledger any acknowledgements that came behind a failure, which the sender ignores.
func (s *shard) checkOvertaken(r *request, from int, assumed api.Outcome) {
	for i := from; i < len(r.writes); i++ {
		if result := r.results.at(i); result.Outcome == api.Committed {
			s.options.Ledger.Overtaken(&r.writes[i].Attempt, assumed, result)
			s.record(r, i, result)
		}
	}
}

// record gives the ledger a result. Attempts at an ordered write can overlap, so it may have been acknowledged already.
func (s *shard) record(r *request, i int, result *api.Result) {
	ledger, known := s.options.Ledger, &r.writes[0].sender.order.writes[r.link.first+i].Attempt
	switch committed := result.Outcome == api.Committed; {
	case !r.signed:
	case known.Position == 0:
		if ledger.Answered(&r.writes[i].Attempt, result); committed {
			known.Position = result.Position
		}
	case committed:
		ledger.Confirmed(known.Key, known.Position, result.Position)
	case result.Reason == api.TooOld:
		ledger.TooOld(known, result.Position)
	}
}

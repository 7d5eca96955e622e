package load

import (
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
)

// These are the figures of package outbox and of the client under it.
const (
	// A call has at most so many writes, so many bytes of payloads, and so many seconds of the cluster's pace.
	callWrites, callBytes, callSeconds = 4096, 4 << 20, 2
	// firstBurst is how many writes go before any is answered.
	firstBurst = 256
	// idleAfter is how long nothing must have been held back for the pacing to end.
	idleAfter = 250 * time.Millisecond
	// Requests of fewer than spreadFrom writes all go to one validator.
	spreadFrom = 64
)

var outOfOrder = api.Result{Outcome: api.Refused, Reason: api.OutOfOrder}

// order is the state of a sender that keeps its writes in order, as an outbox does. It makes one call
// at a time, whose requests form a sequence. At the first failure it gives up the requests behind
// that, and begins a new sequence from there. Only its shard's loop touches it.
type order struct {
	call *call
	// claimed is the length of the next call, which was fixed while this one was under way.
	claimed int
	next    api.Order
	flying  []*request // of the sequence, in order
	line    pace.Line
	turn    int // picks its validator
	// held is true while the pacer or the line keeps a write waiting, which it last did at heldUntil.
	held      bool
	heldUntil time.Duration
}

// call is some of a sender's writes. Those before done are settled, and those before sent have left.
type call struct {
	writes     []write
	done, sent int
	// givenUp counts its requests that were given up, and are yet to be answered.
	givenUp int
}

// link is what an ordered request has besides.
type link struct {
	api.Order
	call        *call
	first       int // its place in the call
	bytes, load int // on the line
	// assumed is the outcome that its writes were given, if the sender did not wait for its answer.
	assumed  api.Outcome
	answered time.Duration
	landed   bool
}

func (o *order) unsent() []write {
	if o == nil {
		return nil
	}
	return o.call.writes[o.call.sent:]
}

func (g *sender) callLimit() int {
	limit := min(callWrites, callBytes/g.group.RecordBytes()+1)
	if rate := g.pacer.Pace(); rate > 0 {
		limit = min(limit, rate*callSeconds+1)
	}
	return int(limit)
}

// claim begins the next call if the last has ended, and fixes the length of the one after.
func (s *shard) claim(g *sender) {
	o := g.order
	if o.claimed == 0 {
		o.claimed = min(g.fresh(), g.callLimit())
	}
	if o.call.done < len(o.call.writes) {
		return
	}
	if o.call.givenUp > 0 {
		o.call = new(call)
	}
	*o.call = call{writes: slices.Grow(o.call.writes[:0], o.claimed)[:o.claimed]}
	for i := range o.call.writes {
		s.takeFresh(g, &o.call.writes[i])
	}
	o.claimed = min(g.fresh(), g.callLimit())
}

func (s *shard) sendInOrder(g *sender, now time.Duration) {
	o := g.order
	s.claim(g)
	if o.held {
		o.heldUntil = max(o.heldUntil, now)
	} else if len(o.unsent()) > 0 && now > o.heldUntil+idleAfter {
		g.pacer.Idle(now)
	}
	for len(o.unsent()) > 0 && s.sendNext(g, now) {
	}
	o.held = len(o.unsent()) > 0
}

// sendNext reports whether the sender may make a request now, and if so makes it.
func (s *shard) sendNext(g *sender, now time.Duration) bool {
	o, c := g.order, g.order.call
	if due := o.unsent()[0].due; due > now {
		s.wakeAt(g, due)
		return false
	}
	count, size := min(len(o.unsent()), g.group.batchLimit), wireBytes(int(g.group.MeanPayloadBytes()))
	if count > 1 && g.pacer.InFlight()+count > firstBurst {
		g.pacer.Ramp(firstBurst)
	}
	if count = min(count, max(o.line.RequestBytes(true)/size, 1)); !o.line.Fits(count*size, true) {
		return false
	}
	count, allowed := s.allow(g, count, now)
	if count == 0 {
		return false
	}
	if len(o.flying) == 0 {
		o.next = api.Order{Sequence: uuid.New(), Epoch: s.options.Epoch}
	}
	r := s.newRequest(g)
	r.link = link{Order: o.next, call: c, first: c.sent, bytes: count * size, load: o.line.Send(count * size)}
	r.writes = append(r.writes, o.unsent()[:count]...)
	s.writesOut, c.sent, o.next.Offset = s.writesOut+count, c.sent+count, o.next.Offset+uint32(count)
	left := g.waiting()
	for i := range r.writes {
		// Waiting for an earlier call or for the line is the sender's own choice.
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
	o.line.Land(r.link.bytes, r.link.load, r.link.answered-r.ready, !silent(&r.results[0]))
	r.link.landed, g.answered = true, max(g.answered, r.link.answered)
	s.stir(g)
	if r.link.assumed != "" {
		s.checkOvertaken(r, 0, r.link.assumed)
		r.link.call.givenUp--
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
	c, now := r.link.call, r.link.answered
	for i := range r.writes {
		w, result := &r.writes[i], r.results.at(i)
		s.record(r, i, result)
		wait, _ := s.hear(w, result, now)
		if result.Outcome == api.Committed || result.Outcome == api.Invalid {
			s.settle(r, w, result, now)
			c.done++
		} else {
			c.writes[c.done].failed(now + wait)
		}
		if result.Outcome != api.Committed {
			s.giveUp(r, i, now)
			return
		}
	}
}

// giveUp ends a sequence at a write that has failed. Only that failure says anything of the cluster.
func (s *shard) giveUp(r *request, failed int, now time.Duration) {
	g, c, failure := r.writes[0].sender, r.link.call, r.results.at(failed)
	o, behind := g.order, outOfOrder
	if failure.Outcome == api.Unknown {
		behind = timedOut
	}
	if o.heldUntil = g.pacer.Next(); failure.Scope == api.ScopeValidator || silent(failure) {
		o.turn++
	}
	for i := failed + 1; i < len(r.writes); i++ {
		if result := r.results.at(i); result.Outcome != api.Committed {
			s.record(r, i, result)
		}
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
			c.givenUp++
		}
	}
	for i := r.link.first + failed + 1; i < c.sent; i++ {
		c.writes[i].failed(now)
		g.pacer.Skip()
	}
	o.flying, c.sent = o.flying[:0], c.done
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
	ledger, known := s.options.Ledger, &r.link.call.writes[r.link.first+i].Attempt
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

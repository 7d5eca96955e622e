package load

import (
	"encoding/base64"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// batchLinger is the longest that a part-filled batch waits for more writes
// while its gateway has another request out. With no wait at all, a generator
// that keeps up would never have two writes to pack.
const batchLinger = 10 * time.Millisecond

// streamLinger is the same for a message on a stream, which fills sooner.
const streamLinger = 2 * time.Millisecond

// request is writes of one group and region that travel together.
type request struct {
	owner  *shard
	group  *group
	region int
	writes []write
	// An ordered request has a link, and keeps its results until its turn. Any other has a lane.
	link    link
	results results
	lane    *lane
	// gathered has a place for each write that was sent, once a part of the answer has come.
	gathered results
	// spread is true until a heavy sender's request has gone to any shard to be sent.
	spread   bool
	signed   bool
	deadline time.Duration
	endpoint int
	// ready is when the request could first have gone, or zero before that, and sent is when it went.
	ready, sent time.Duration
}

func (r *request) ordered() bool { return r.lane == nil }

func (r *request) setReady() {
	if r.ready == 0 {
		r.ready = r.owner.now()
	}
}

func (r *request) prefetchHistories() {
	for i := range r.writes {
		r.owner.options.Ledger.Prefetch(r.writes[i].Sender)
	}
}

// stale reports whether a request has spent half its timeout waiting to be sent.
// Sent later still, it would time out and cost its connection, and a generator
// that had once run short of connections would never recover.
func (r *request) stale() bool { return r.owner.now() >= r.deadline-*r.group.Timeout/2 }

// lane packs writes into requests.
type lane struct {
	open       *request
	closes     time.Duration // when open goes, full or not
	inFlight   int32
	lastLength int32         // of a request
	freed      time.Duration // when a request last came back
}

// wireBytes is about the size of a write in JSON.
func wireBytes(payloadBytes int) int {
	const envelopeBytes = 320
	return base64.StdEncoding.EncodedLen(payloadBytes) + envelopeBytes
}

func (s *shard) newRequest(g *sender) *request {
	spare := &s.spare[g.group.index]
	if len(*spare) == 0 {
		*spare = append(*spare, new(request))
	}
	r := pop(spare)
	*r = request{owner: s, group: g.group, region: int(g.region), writes: r.writes[:0], results: r.results[:0], gathered: r.gathered[:0]}
	s.out++
	return r
}

func (s *shard) recycle(r *request) {
	s.out, s.writesOut = s.out-1, s.writesOut-len(r.writes)
	if cap(r.writes) > 8*max(len(r.writes), len(r.gathered))+64 { // or in time every request would have the room of the largest
		r.writes, r.results, r.gathered = nil, nil, nil
	}
	s.spare[r.group.index] = append(s.spare[r.group.index], r)
}

// place returns room for a write in a sender's lane. The caller fills it, and then calls pack.
func (s *shard) place(g *sender) *write {
	l := g.lane
	if l.open == nil {
		l.open = s.newRequest(g)
		l.open.lane, l.open.spread = l, g.heavy
	}
	r, count := l.open, len(l.open.writes)
	if count == cap(r.writes) {
		// Growing by steps would leave garbage just when a rush begins.
		r.writes = slices.Grow(r.writes, max(int(l.lastLength)-count, 1))
	}
	r.writes = r.writes[:count+1]
	s.writesOut++
	return &r.writes[count]
}

// pack takes the write that has just been placed in a lane, and was due at a time.
func (s *shard) pack(l *lane, due time.Duration) {
	if len(l.open.writes) == l.open.group.batchLimit {
		s.dispatch(l, due)
	} else if len(l.open.writes) == 1 {
		l.closes = due + l.open.group.linger()
		s.packing.push(l.closes, l)
	}
}

func (g *group) linger() time.Duration {
	if g.overGRPC {
		return streamLinger
	}
	return batchLinger
}

// dispatch closes a lane's request, which became free to go at a given time.
func (s *shard) dispatch(l *lane, free time.Duration) {
	r := l.open
	l.open, l.lastLength = nil, int32(len(r.writes))
	l.inFlight++
	for i := range r.writes {
		// Waiting for a batch is the gateway's own choice, up to the linger.
		// Any longer wait is the generator's, and counts.
		w := &r.writes[i]
		w.due = max(w.due, min(free, w.due+r.group.linger()))
		r.deadline = max(r.deadline, w.due+*r.group.Timeout)
	}
	s.ready = append(s.ready, r)
}

// finishAll gives all of a request's writes the same result.
func (r *request) finishAll(result api.Result) { r.finish(results{result}) }

// finish returns a request to its owner, from any goroutine.
func (r *request) finish(answer results) {
	s := r.owner
	now := s.now()
	r.setReady()
	r.prefetchHistories()
	for i := 0; r.signed && !r.ordered() && i < len(r.writes); i++ {
		s.options.Ledger.Answered(&r.writes[i].Attempt, answer.at(i))
	}
	r.group.way.learn(r.endpoint, &answer[0], r.sent, now)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countAnswers(r, answer, now)
	if r.ordered() {
		r.results, r.link.answered = append(r.results, answer...), now
		s.landed = append(s.landed, r)
		return
	}
	r.lane.inFlight--
	if r.lane.freed = now; r.lane.open != nil {
		s.stir(r.writes[0].sender)
	}
	for i := range r.writes {
		s.react(r, &r.writes[i], answer.at(i), now)
	}
	s.recycle(r)
}

package load

import (
	"encoding/base64"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
)

// batchLinger is the longest that a part-filled batch waits for more writes
// while its gateway has another request out. With no wait at all, a generator
// that keeps up would never have two writes to pack.
const batchLinger = 10 * time.Millisecond

// streamLinger is the same for a message on a stream, which fills sooner.
const streamLinger = 2 * time.Millisecond

// ReasonNeverSent is for a write that the generator gave up before sending it. Its gateway
// counts that as a timeout, but no validator ever had it.
const ReasonNeverSent api.Reason = "never_sent"

// Other reasons that the generator gives for outcomes that no validator reported.
const (
	reasonUnreachable api.Reason = "unreachable"
	reasonTimeout     api.Reason = "gateway_timeout"
	reasonClosed      api.Reason = "connection_closed"
	reasonProxy       api.Reason = "proxy_error"
)

var (
	unreachable = api.Result{Outcome: api.Refused, Reason: reasonUnreachable}
	timedOut    = api.Result{Outcome: api.Unknown, Reason: reasonTimeout}
	neverSent   = api.Result{Outcome: api.Unknown, Reason: ReasonNeverSent}
	closed      = api.Result{Outcome: api.Unknown, Reason: reasonClosed}
	proxyError  = api.Result{Outcome: api.Unknown, Reason: reasonProxy}
)

// request is writes of one group that travel together.
type request struct {
	owner *shard
	group *group
	// spread is true until a heavy gateway's request has gone to any shard to be sent.
	spread   bool
	lane     *lane
	writes   []write
	results  []api.Result
	deadline time.Duration
	endpoint int
	// signed is when the request was first ready to go, or zero before that,
	// and sent is when it went.
	signed, sent time.Duration
}

// stale reports whether a request has spent half its timeout waiting to be sent.
// Sent later still, it would time out and cost its connection, and a generator
// that had once run short of connections would never recover.
func (r *request) stale() bool { return r.owner.now() >= r.deadline-*r.group.Timeout/2 }

// lane packs writes into requests.
type lane struct {
	open     *request
	closes   time.Duration // when open goes, full or not
	inFlight int
	freed    time.Duration // when a request last came back
}

// batchLimit is the group's batch, or fewer writes if that could be too many bytes.
func (g *group) batchLimit() int {
	const envelopeBytes = 320 // of JSON around a payload
	return min(*g.Batch, api.MaxRequestBytes/(base64.StdEncoding.EncodedLen(g.MaxPayloadBytes())+envelopeBytes))
}

func (s *shard) pack(l *lane, w *write) {
	if l.open == nil {
		if len(s.spare) > 0 {
			l.open = pop(&s.spare)
		} else {
			l.open = &request{}
		}
		*l.open = request{
			owner: s, group: w.gateway.group, spread: w.gateway.heavy, lane: l,
			writes: l.open.writes[:0], results: l.open.results[:0],
		}
		s.out++
	}
	r := l.open
	r.writes, r.results = append(r.writes, *w), append(r.results, api.Result{})
	if len(r.writes) == r.group.batchLimit() {
		s.dispatch(l, w.due)
	} else if len(r.writes) == 1 {
		l.closes = w.due + s.linger
		s.packing.push(l.closes, l)
	}
}

// dispatch closes a lane's request, which became free to go at a given time.
func (s *shard) dispatch(l *lane, free time.Duration) {
	r := l.open
	l.open = nil
	l.inFlight++
	for i := range r.writes {
		// Waiting for a batch is the gateway's own choice, up to the linger.
		// Any longer wait is the generator's, and counts.
		w := &r.writes[i]
		w.due = max(w.due, min(free, w.due+s.linger))
		r.deadline = max(r.deadline, w.due+*r.group.Timeout)
	}
	s.ready = append(s.ready, r)
}

// scribe makes the bytes of writes, in buffers that it reuses.
type scribe struct {
	writes []api.Write
	bytes  []byte // every payload and signature
	signed []byte
}

// sign returns a request's writes, which are valid until the next call.
func (c *scribe) sign(r *request) []api.Write {
	s := r.owner
	c.writes, c.bytes = c.writes[:0], c.bytes[:0]
	for i := range r.writes {
		w, gw, start := &r.writes[i], r.writes[i].gateway, len(c.bytes)
		c.writes = append(c.writes, api.Write{Gateway: gw.name, ID: w.id()})
		out := &c.writes[i]
		if i == 0 || r.writes[i-1].gateway != gw {
			out.Outbox = w.outbox
		}
		c.bytes = w.appendPayload(c.bytes)
		out.Payload = c.bytes[start:]
		if !w.isSigned {
			c.signed = api.AppendSigned(c.signed[:0], s.options.LogID, gw.name, out.ID, out.Payload)
			w.signature, w.isSigned = gw.signer.Sign(c.signed), true
			if w.Purpose == check.Forged {
				w.signature[w.Seq%api.SignatureBytes] ^= 1
			}
		}
		c.bytes = append(c.bytes, w.signature[:]...)
		out.Signature = c.bytes[len(c.bytes)-len(w.signature):]
		w.Digest = check.Digest(gw.name, &out.ID, out.Payload, out.Signature)
		s.options.Ledger.Sending(&w.Attempt)
	}
	if r.signed == 0 {
		r.signed = s.now()
	}
	return c.writes
}

// finishAll gives all of a request's writes the same result.
func (r *request) finishAll(result api.Result) {
	for i := range r.results {
		r.results[i] = result
	}
	r.finish()
}

// finish returns a request, whose results are filled in, to its owner. That
// keeps none of their strings.
func (r *request) finish() {
	s := r.owner
	now := s.now()
	if r.signed == 0 {
		r.signed = now
	} else {
		for i := range r.writes {
			s.options.Ledger.Answered(&r.writes[i].Attempt, &r.results[i])
		}
	}
	if s.options.Direct && r.results[0].Scope == api.ScopeValidator {
		s.endpoints.leave(r.group.Via, r.endpoint)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r.lane.inFlight--
	r.lane.freed = now
	for i := range r.writes {
		s.countAnswer(r, &r.writes[i], &r.results[i], now)
		s.react(&r.writes[i], &r.results[i], r.endpoint, now)
	}
	s.out--
	s.spare = append(s.spare, r)
}

package ingress

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// WriteTimeout is the longest that a write waits for its answer. It is well
// under a proxy's usual timeout.
const WriteTimeout = 5 * time.Second

// candidate is a write that nothing has yet ruled out.
type candidate struct {
	at      int32 // its place in the request
	gateway uint32
	size    int32 // as a record
	// keyVersion is the log's number for its key, which the write may name otherwise.
	keyVersion uint32
	// charge is its size over its gateway's weight.
	weight, charge float32
	offer          flow.Offer
	maybeKnown     bool
	novelty        novelty
	digest         uint64 // once it has proved genuine
}

// scratch is the working memory of one request.
type scratch struct {
	Request
	place    *place
	gateways *state.Registry
	// names has the gateway of each run of its writes, and numbers theirs.
	names      []string
	numbers    []uint32
	candidates []candidate
	// screened counts the candidates that were worth a signature check.
	screened, accepted int
	screenedBytes      int64
	// room is what its next write meets, but for the bytes held. spare was the credit that was left before the check.
	room    flow.Room
	spare   int64
	refused []refusedOffer
	samples []sample
}

// keep leaves the candidates that pass a test.
func (s *scratch) keep(passes func(*candidate) bool) {
	kept := 0
	for i := range s.candidates {
		if c := &s.candidates[i]; passes(c) {
			s.candidates[kept] = *c
			kept++
		}
	}
	s.candidates = s.candidates[:kept]
}

// ruleOutAll gives every candidate the same result.
func (s *scratch) ruleOutAll(result api.Result) {
	for _, c := range s.candidates {
		s.Results[c.at] = result
	}
	s.candidates = s.candidates[:0]
}

// ahead is the earlier writes of a request, which have passed but hold nothing yet.
type ahead struct {
	all record.Amount
	own float64 // the charge of the present run of one gateway's writes
}

// screenService refuses the candidates that no credit would let in. If any are left, there is a session.
func (in *Ingress) screenService(s *scratch) {
	switch {
	case in.session == nil || in.refusing:
		in.refuseAll(s, in.refusalReason, in.refusalScope)
	case in.session.grant.Stop != "":
		in.refuseAll(s, api.Reason(in.session.grant.Stop), "")
	default:
		if in.screenEpochs(s); in.State.Cluster().GetKeysSuspended() { // by an epoch that began after the keys were found
			s.ruleOutAll(keysSuspended)
		}
	}
}

// screen refuses the candidates that would not be admitted now.
func (in *Ingress) screen(s *scratch, now time.Time) {
	in.gate.Prefetch(s.numbers)
	in.screenService(s)
	if in.sequences.refuseBehindRefusal(s); len(s.candidates) == 0 {
		return
	}
	in.session.reserved.expire(now)
	in.session.considerRequest(len(s.candidates))
	var passed ahead
	var last uint32
	var refused candidate // the last write, if the gate refused it
	var next int32        // the place after the last candidate
	s.room = flow.Room{Batch: len(s.Writes) > 1, Checks: in.checkQueue(len(s.candidates)), Coming: in.checks.genuinePart() * float64(in.checks.bytes)}
	s.spare = in.session.spareCredit()
	s.keep(func(c *candidate) bool {
		if s.Starts.anyIn(next, c.at) { // those ahead are another sender's, so they count as another request would
			s.room.Coming += in.checks.genuinePart() * float64(passed.all.Bytes)
			passed, refused = ahead{}, candidate{}
		}
		if next = c.at + 1; c.gateway == refused.gateway && c.novelty == refused.novelty {
			c.offer, s.Results[c.at] = refused.offer, s.Results[refused.at]
			in.countRefusal(c, s)
			s.noteRefused(c)
			return false
		}
		if c.gateway != last {
			passed.own = 0
		}
		if !in.admits(c, passed, s) {
			if c.offer.Verdict != flow.Admit {
				refused = *c
			}
			return false
		}
		last, passed = c.gateway, ahead{passed.all.Plus(record.OneWrite(int(c.size))), passed.own + float64(c.charge)}
		return true
	})
}

// admits applies the fair share, the credit and the ceiling to one write, and fills in its refusal if it fails any.
func (in *Ingress) admits(c *candidate, passed ahead, s *scratch) bool {
	session, size := in.session, int(c.size)
	room := &s.room
	session.measure(room, passed.all)
	in.gate.SetWeight(c.gateway, c.weight)
	c.offer = in.account(c.novelty).Judge(c.gateway, passed.own, float64(c.charge), *room)
	reason := api.OverCapacity
	switch {
	case c.offer.Verdict == flow.OverShare:
		reason = api.OverShare
	case c.offer.Verdict != flow.Admit:
	case session.underCeiling(passed.all, size):
		return true
	case !session.needsMostOfCeiling(size) || in.Now().Before(session.reserved.next):
	case !room.Checked:
		return true // only a genuine write may reserve room
	default:
		session.reserve(size, in.Now())
	}
	in.refuse(c, reason, s)
	s.noteRefused(c)
	return false
}

func (in *Ingress) refuseAll(s *scratch, reason api.Reason, scope api.Scope) {
	s.keep(func(c *candidate) bool {
		in.refuse(c, reason, s)
		s.Results[c.at].Scope = scope
		return false
	})
}

func (in *Ingress) refuse(c *candidate, reason api.Reason, s *scratch) {
	s.Results[c.at] = in.gate.Refuse(reason, c.gateway, c.charge)
	in.countRefusal(c, s)
}

// accept takes credit for the candidates that still fit. They have been judged by a level's rules.
func (in *Ingress) accept(s *scratch, level record.Level, now time.Time) {
	session := in.session
	// An ordered request's writes must all go the way of its first, since a chain is consecutive writes of a Forward.
	allMaybeKnown := s.Order != nil && (s.candidates[0].maybeKnown || in.packsLately.Load() && in.chainEnds.mayBeEarly(s.Order))
	// The check has been paid for, so the credit that has gone meanwhile is not held against them.
	s.room = flow.Room{Batch: s.room.Batch, Checked: true, Coming: float64(min(session.spareCredit()-s.spare, 0))}
	in.gate.Prefetch(s.numbers) // again, since this step may run on another core
	var r *request
	for i := range s.candidates {
		c := &s.candidates[i]
		if !in.admits(c, ahead{}, s) {
			if s.Order != nil {
				refuseOutOfOrder(s.candidates[i+1:], s.Results)
				break
			}
			continue
		}
		if r == nil {
			r = &request{results: s.Results, deadline: now.Add(WriteTimeout), done: s.Done}
			if s.Order == nil { // or a later write's commit may have to be hidden
				r.onPart = s.OnPart
			} else {
				r.favour = in.gate.Favour(c.gateway, s.Writes[0].Outbox.Source)
			}
		}
		w := &s.Writes[c.at]
		r.unanswered++
		s.accepted++
		r.holdOutboxReport(s, c)
		session.demand.Accept(c.offer, int(c.size))
		in.account(c.novelty).Hold(c.gateway, c.charge)
		in.attempts.add(attemptKeyOf(w), c.digest)
		f := in.openForward(allMaybeKnown || c.maybeKnown, level, now)
		session.take(f,
			&record.Record{Key: record.Key{Gateway: c.gateway, ID: w.ID}, KeyVersion: c.keyVersion, Void: w.Void, Signature: w.Signature, Payload: w.Payload},
			slot{request: r, at: c.at, gateway: c.gateway, attempt: attemptKeyOf(w), size: c.size, charge: c.charge, novelty: c.novelty, offer: c.offer})
		if s.Order != nil {
			in.chain(f, s.Order, c.at)
		}
	}
	if level < record.Level4 { // from then on the leader judges them, since they may be retries
		in.tolerateRawHashes(s)
	}
	if s.Order != nil && s.accepted > 0 {
		in.chainEnds.note(s.Order, s.accepted)
	}
	in.tally.accepted += uint64(s.accepted)
	in.tally.peak = max(in.tally.peak, session.backlog().Writes)
	if session.due {
		session.due = false
		in.Wake()
	}
}

// tolerateRawHashes tells the state of such IDs among the writes that have just been accepted.
func (in *Ingress) tolerateRawHashes(s *scratch) {
	for _, c := range s.candidates {
		if w := &s.Writes[c.at]; s.Results[c.at].Outcome == "" && api.IsRawHash(w.ID) {
			in.State.Tolerates(api.OutdatedID, w.Gateway)
		}
	}
}

func invalid(reason api.Reason, field, message string) api.Result {
	return api.Result{Outcome: api.Invalid, Reason: reason, Field: field, Message: message}
}

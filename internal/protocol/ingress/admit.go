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
	at      int // its place in the request
	gateway *state.Gateway
	record  record.Record
	size    int
	// charge is its size over its gateway's weight.
	charge float32
	offer  flow.Offer
}

// scratch is the working memory of one request.
type scratch struct {
	Request
	// identified and screened count the candidates after those steps.
	identified, screened int
	waiting              bool       // for a receipt
	order                *api.Order // nil unless the request is ordered
	candidates           []candidate
	refused              []refusedOffer
}

// ahead is the earlier writes of a request, which have passed but hold nothing yet.
type ahead struct {
	all record.Amount
	own float64 // the charge of the present run of one gateway's writes
}

// screen refuses the candidates that would not be admitted now.
func (in *Ingress) screen(s *scratch, results []api.Result) {
	now := in.Now()
	in.gate.Advance(now)
	if in.session != nil {
		in.session.reserved.expire(now)
		in.session.considerRequest(len(s.candidates))
	}
	var passed ahead
	kept := s.candidates[:0]
	for _, c := range s.candidates {
		if len(kept) > 0 && kept[len(kept)-1].gateway.Number != c.gateway.Number {
			passed.own = 0
		}
		if in.admits(&c, passed, results, s) {
			kept = append(kept, c)
			passed.all = passed.all.Plus(record.OneWrite(c.size))
			passed.own += float64(c.charge)
		}
	}
	s.candidates = kept
}

// admits applies the session, the fair share, the credit and the ceiling to one
// write, and fills in its refusal if it fails any.
func (in *Ingress) admits(c *candidate, passed ahead, results []api.Result, s *scratch) bool {
	switch session := in.session; {
	case session == nil || in.refusing:
		in.refuse(c, in.refusalReason, results)
		results[c.at].Scope = in.refusalScope
	case session.grant.Stop != "":
		in.refuse(c, api.Reason(session.grant.Stop), results)
	case !in.inEpoch(c, s):
		in.refuseForEpoch(c, s)
	case in.State.Cluster().GetKeysSuspended(): // by an epoch that began after the key was found
		results[c.at] = keysSuspended
	default:
		room := session.room(passed.all)
		room.Checked, room.Batch = s.screened > 0, len(s.Writes) > 1
		in.gate.SetWeight(c.gateway.Number, float32(c.gateway.Weight))
		c.offer = in.gate.Judge(c.gateway.Number, passed.own, float64(c.charge), room)
		reason := api.OverCapacity
		switch {
		case c.offer.Verdict == flow.OverShare:
			reason = api.OverShare
		case c.offer.Verdict != flow.Admit:
		case session.underCeiling(passed.all, c.size):
			return true
		case !session.needsMostOfCeiling(c.size) || in.Now().Before(session.reserved.next):
		case !room.Checked:
			return true // only a genuine write may reserve room
		default:
			session.reserve(c.size, in.Now())
		}
		in.refuse(c, reason, results)
		s.noteRefused(c)
	}
	return false
}

func (in *Ingress) refuse(c *candidate, reason api.Reason, results []api.Result) {
	results[c.at] = in.gate.Refuse(reason, c.gateway.Number, c.charge)
	in.tally.refused.note(c.gateway.Number)
}

// accept takes credit for the candidates that still fit, and reports whether any did.
func (in *Ingress) accept(s *scratch, writes []api.Write, results []api.Result, done func(), level record.Level) bool {
	now := in.Now()
	var r *request
	for i := range s.candidates {
		c := &s.candidates[i]
		if !in.admits(c, ahead{}, results, s) {
			if s.order != nil {
				refuseOutOfOrder(s.candidates[i+1:], results)
				break
			}
			continue
		}
		if r == nil {
			r = &request{results: results, deadline: now.Add(WriteTimeout), done: done}
		}
		r.unanswered++
		if api.IsRawHash(c.record.ID) { // at level 4 the leader judges it, since it may be a retry
			in.State.Tolerates(api.OutdatedID, c.gateway.Name)
		}
		r.holdOutboxReport(c, writes[c.at].Outbox)
		in.session.demand.Accept(c.offer, c.size)
		in.gate.Hold(c.gateway.Number, c.charge)
		if in.session.take(&c.record, slot{request: r, at: int32(c.at), gateway: c.gateway.Number, size: int32(c.size), charge: c.charge, offer: c.offer}, level) {
			in.Wake()
		}
		if s.order != nil {
			in.chain(s.order, c.at)
		}
		in.tally.accepted++
		in.tally.peak = max(in.tally.peak, in.session.backlog().Writes)
	}
	return r != nil
}

func invalid(reason api.Reason, field, message string) api.Result {
	return api.Result{Outcome: api.Invalid, Reason: reason, Field: field, Message: message}
}

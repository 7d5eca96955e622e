package ingress

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// WriteTimeout is the longest that a write waits for its answer. It is well
	// under a proxy's usual timeout.
	WriteTimeout = 5 * time.Second

	outageWait  = 150 * time.Millisecond // about one election
	noSpaceWait = 2 * time.Second
)

// candidate is a write that nothing has yet ruled out.
type candidate struct {
	at      int // its place in the request
	gateway *state.Gateway
	record  record.Record
	size    int
	// overShare is set if it is taken only because the disks would be idle.
	overShare bool
}

// scratch is the working memory of one request.
type scratch struct {
	Request
	// identified and screened count the candidates after those steps.
	identified, screened int
	waiting              bool       // for a receipt
	order                *api.Order // nil unless the request is ordered
	candidates           []candidate
	starved              demand // within its share, but without credit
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
		in.session.considerRequest(len(s.candidates))
	}
	var passed ahead
	kept := s.candidates[:0]
	for _, c := range s.candidates {
		if len(kept) > 0 && kept[len(kept)-1].gateway != c.gateway {
			passed.own = 0
		}
		if in.admits(now, &c, passed, results, &s.starved) {
			kept = append(kept, c)
			passed.all = passed.all.Plus(record.OneWrite(c.size))
			passed.own += float64(weighted(c.size, c.gateway))
		}
	}
	s.candidates = kept
}

// admits applies the session, the fair share, the credit and the ceiling to one
// write, and fills in its refusal if it fails any.
func (in *Ingress) admits(now time.Time, c *candidate, passed ahead, results []api.Result, starved *demand) bool {
	session, number := in.session, c.gateway.Number
	var reason api.Reason
	var wait time.Duration
	var scope api.Scope
	switch {
	case session == nil || in.refusing:
		reason, scope, wait = in.refusalReason, in.refusalScope, in.gate.Jitter(in.outage.wait(now, number))
	case session.grant.Stop == string(api.NoSpace):
		reason, wait = api.NoSpace, in.gate.Jitter(noSpaceWait)
	case session.grant.Stop != "":
		reason, wait = api.Reason(session.grant.Stop), in.gate.Jitter(in.outage.wait(now, number))
	default:
		verdict := in.gate.Judge(number, passed.own, float64(weighted(c.size, c.gateway)), flow.Room{
			Credit: session.usable(), Held: float64(session.creditUsed() + passed.all.Bytes), Fullness: session.fullness(passed.all),
		})
		switch {
		case verdict == flow.OverShare:
			reason, wait = api.OverShare, in.gate.Wait(number)
		case verdict == flow.NoCredit || !session.underCeiling(passed.all, c.size):
			in.addDemand(starved, c)
			reason, wait = api.OverCapacity, in.gate.WaitForCredit(now, number, c.size, session.credit)
		default:
			c.overShare = verdict == flow.AdmitOverShare
			return true
		}
	}
	results[c.at] = refusal(reason, wait, in.gate.Pace(weighted(c.size, c.gateway)))
	results[c.at].Scope = scope
	in.tally.refused.note(number)
	return false
}

// accept takes credit for the candidates that still fit, and reports whether any did.
func (in *Ingress) accept(s *scratch, writes []api.Write, results []api.Result, done func()) bool {
	now := in.Now()
	var r *request
	for i := range s.candidates {
		c := &s.candidates[i]
		if !in.admits(now, c, ahead{}, results, &s.starved) {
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
		r.holdOutboxReport(c, writes[c.at].Outbox)
		in.addDemand(&in.session.wanted, c)
		charge := weighted(c.size, c.gateway)
		in.gate.Hold(c.gateway.Number, charge)
		if in.session.take(&c.record, slot{request: r, at: int32(c.at), gateway: c.gateway.Number, size: int32(c.size), charge: charge}) {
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

func refusal(reason api.Reason, wait time.Duration, pace float64) api.Result {
	return api.Result{Outcome: api.Refused, Reason: reason, RetryAfterMS: wait.Milliseconds() + 1, Pace: pace}
}

func invalid(reason api.Reason, field, message string) api.Result {
	return api.Result{Outcome: api.Invalid, Reason: reason, Field: field, Message: message}
}

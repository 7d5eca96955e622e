package ingress

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/storage/record"
)

// admission is a copy of all by which writes are judged, so that many goroutines can judge at once, between steps.
// A share is exact, since the buckets are not copied. Credit may be passed by the requests that are judged
// at the same moment. The ceiling never is, since the step that accepts a request checks it again. See journal/the-ingress-by-the-batch.md.
type admission struct {
	// gate is the fork, or within a step the ingress's own.
	gate *flow.Gate
	fork flow.Fork
	now  time.Time
	// Unless it is open, no credit would let a write in, for a reason. What follows is then unset.
	open   bool
	reason api.Reason
	scope  api.Scope
	epoch  uint64
	budget budget
	checks checkLoad
}

// ahead is the earlier writes of a request, which have passed but hold nothing yet.
type ahead struct {
	all record.Amount
	own float64 // the charge of the present run of one gateway's writes
}

// look fills in an admission for use within the present step.
func (in *Ingress) look(a *admission) {
	a.gate, a.open = in.gate, false
	switch s := in.session; {
	case s == nil || in.refusing:
		a.reason, a.scope = in.refusalReason, in.refusalScope
	case s.grant.Stop != "" && !s.holds():
		a.reason, a.scope = api.Reason(s.grant.Stop), ""
	default:
		s.reserved.expire(a.now)
		a.open, a.epoch, a.budget, a.checks = true, in.sessionEpoch(), s.budget, in.checks
	}
}

// fork is look for use after the step.
func (in *Ingress) fork(a *admission) {
	in.look(a)
	in.gate.Fork(&a.fork)
	a.gate = &a.fork.Gate
}

// screenService refuses the candidates that no credit would let in. If any are left, there is a session.
func (in *Ingress) screenService(a *admission, s *scratch) {
	if !a.open {
		s.keep(func(c *candidate) bool {
			a.refuse(c, a.reason, a.scope, s)
			return false
		})
	} else if a.screenEpochs(s); in.State.Cluster().GetKeysSuspended() { // by an epoch that began after the keys were found
		s.ruleOutFrom(0, keysSuspended)
	}
	in.sequences.refuseBehindRefusal(s)
}

// screen refuses the candidates that would not be admitted now. It leaves those that are worth a signature check.
func (in *Ingress) screen(a *admission, s *scratch) {
	for _, gateway := range s.numbers {
		a.gate.Prefetch(gateway)
	}
	if in.screenService(a, s); len(s.candidates) == 0 {
		return
	}
	var passed ahead
	var last uint32
	var refused candidate // the last one, if the gate refused it
	var next int32        // the place after the last candidate
	genuine := a.checks.genuinePart()
	s.room = flow.Room{Batch: len(s.Writes) > 1, Checks: in.checkQueue(int(s.amount().Writes), genuine), Coming: genuine * float64(a.checks.bytes)}
	s.spare = a.budget.spareCredit()
	s.keep(func(c *candidate) bool {
		if s.Starts.anyIn(next, c.at) { // those ahead are another sender's, so they count as another request would
			s.room.Coming += genuine * float64(passed.all.Bytes)
			passed, refused = ahead{}, candidate{}
		}
		if next = c.end(); c.gateway == refused.gateway && c.novelty == refused.novelty {
			c.offer = refused.offer
			s.refuseWith(c, &s.Results[refused.at], true)
			return false
		}
		if c.gateway != last {
			passed.own = 0
		}
		if !a.admits(c, passed, s) {
			if c.offer.Verdict != flow.Admit {
				refused = *c
			}
			return false
		}
		last, passed = c.gateway, ahead{passed.all.Plus(c.amount()), passed.own + float64(c.charge)}
		return true
	})
	s.keepPrefix()
	s.screened = s.amount()
	a.checks.bytes += s.screened.Bytes
}

// takeShares judges the verified candidates again. Those that still pass count against their gateways from now on.
func (in *Ingress) takeShares(a *admission, s *scratch) {
	for i := range s.candidates {
		a.gate.Prefetch(s.candidates[i].gateway)
	}
	in.screenService(a, s)
	s.keepPrefix()
	// The check has been paid for, so the credit that has gone meanwhile is not held against them.
	s.room = flow.Room{Batch: s.room.Batch, Checked: true, Coming: float64(min(a.budget.spareCredit()-s.spare, 0))}
	s.keepInOrder(func(c *candidate) bool {
		if c.holdsShare = a.admits(c, ahead{}, s); c.holdsShare {
			accountOf(a.gate, c.novelty).Hold(c.gateway, c.charge)
			a.budget.held = a.budget.held.Plus(c.amount())
		}
		return c.holdsShare
	})
}

// admits applies the fair share, the credit and the ceiling to a candidate, and rules it out if it fails any.
// A bundle is judged as one large write. Were its records judged, a small share would let in all of it for the price of a few.
func (a *admission) admits(c *candidate, passed ahead, s *scratch) bool {
	if a.budget.neverFits(c.amount()) {
		s.ruleOut(c, &overCeiling)
		return false
	}
	a.budget.measure(&s.room, passed.all)
	a.gate.SetWeight(c.gateway, c.weight)
	if c.novelty == mayBeReplay {
		c.offer = flow.NewRepeats(a.gate).Judge(c.gateway, passed.own, float64(c.charge), &s.room)
	} else {
		c.offer = a.gate.Judge(c.gateway, passed.own, float64(c.charge), &s.room)
	}
	// Only a genuine write may reserve room, so one that would goes on to the step that accepts.
	if c.offer.Verdict == flow.Admit && (a.budget.underCeiling(passed.all, c.amount()) || a.budget.mayReserve(c.amount(), a.now)) {
		return true
	}
	a.refuseForLoad(c, s)
	return false
}

func (a *admission) refuseForLoad(c *candidate, s *scratch) {
	reason := api.OverCapacity
	if c.offer.Verdict == flow.OverShare {
		reason = api.OverShare
	}
	result := a.gate.Refuse(reason, c.gateway, c.charge/float32(c.count))
	s.refuseWith(c, &result, true)
}

func (a *admission) refuse(c *candidate, reason api.Reason, scope api.Scope, s *scratch) {
	result := a.gate.Refuse(reason, c.gateway, c.charge/float32(c.count))
	result.Scope = scope
	s.refuseWith(c, &result, false)
}

package ingress

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

// Leader is the validator that leads a term. The zero value is none.
type Leader struct {
	Name string
	Term uint64
}

// Situation is what the validator knows that bears on its session.
type Situation struct {
	Leader Leader
	// Reason is what to refuse with while there is no session.
	Reason api.Reason
	Scope  api.Scope
	// Behind is set while the local log is far behind the cluster's.
	Behind bool
	// Crowded is set while it leads in a rush, and its loop is often late.
	Crowded bool
	// Refusing stops new writes, though the session goes on.
	Refusing bool
	// PacksAll is set while even a small Forward is worth packing.
	PacksAll bool
	// Removed is set once the cluster no longer lists the validator.
	Removed bool
	// Timeout is the election timeout, which suits the nearest majority. RoundTrip is the
	// distance to the leader, which may be far greater.
	Timeout, RoundTrip time.Duration
	// Senders is a pointer so that situations can be compared.
	Senders    *flow.Senders
	Neighbours Neighbours
}

// opening is a request for a session. Each has a new ID, so a late answer to an
// earlier one opens nothing.
type opening struct {
	id      uint64
	leader  Leader
	askedAt time.Time
}

// Tick is the longest that a host may leave between two calls of Advance, whatever its loop does.
// A much longer gap is then a pause of the whole process, and a stalled loop is never taken for one.
const Tick = peers.LongestTick / 3

// Advance opens, feeds and ends sessions. It returns when it must next be
// called, or the zero time if the next Tick will do.
func (in *Ingress) Advance(now time.Time, situation Situation) (next time.Time) {
	in.answering(func() { next = in.advance(now, situation) })
	return next
}

func (in *Ingress) advance(now time.Time, situation Situation) (next time.Time) {
	in.refusalReason, in.refusalScope, in.behind, in.refusing = situation.Reason, situation.Scope, situation.Behind, situation.Refusing
	in.pauses.Tick(now)
	in.tally.refused.age(now)
	in.waits.judge(now, situation.Neighbours, situation.Behind || situation.Crowded)
	in.attempts.age(now, in.session)
	in.gate.SetSenders(situation.Senders)
	in.gate.SetIngresses(len(in.State.Cluster().GetRoster().GetMembers()))

	s := in.session
	if s.holds() {
		if in.hold(now, situation); s.holds() {
			return time.Time{}
		}
		s = in.session
	}
	if s != nil && (s.leader != situation.Leader || in.pauses.Without(now, now.Sub(s.heard)) > situation.Timeout) {
		in.abandon()
		s = nil
	}
	if s == nil {
		if situation.Removed { // no leader will ever say what is left, and the others have its part of the bound
			in.unresolved = record.Amount{}
		}
		in.askForSession(now, situation)
		return time.Time{}
	}
	var coreWait time.Duration
	if in.CoreWait != nil {
		coreWait = in.CoreWait()
	}
	s.roundTrip, s.packsAll = situation.RoundTrip, situation.PacksAll
	in.gate.SetCoreWait(now, coreWait)
	in.expire(now)
	return in.advanceForwards(now)
}

func (in *Ingress) askForSession(now time.Time, situation Situation) {
	if situation.Leader == (Leader{}) {
		in.opening = opening{}
		return
	}
	if in.opening.leader == situation.Leader && now.Sub(in.opening.askedAt) < situation.Timeout/2+2*situation.RoundTrip {
		return
	}
	in.opening = opening{id: in.Random.Uint64(), leader: situation.Leader, askedAt: now}
	open := &wire.Open{Session: in.opening.id, Term: situation.Leader.Term}
	in.Send(situation.Leader.Name, wire.Control, &wire.Message{Open: open})
}

// OnGrant takes receipts and credit from the leader.
func (in *Ingress) OnGrant(now time.Time, from string, grant *wire.Grant) {
	in.answering(func() { in.onGrant(now, from, grant) })
}

func (in *Ingress) onGrant(now time.Time, from string, grant *wire.Grant) {
	if (in.session == nil || in.session.holds()) && grant.Number == 1 && grant.Session == in.opening.id && from == in.opening.leader.Name {
		next := &session{id: grant.Session, leader: in.opening.leader, grant: &wire.Grant{}, sentAt: now, gatheringSince: now}
		if in.session != nil {
			in.session.passOn(next, grant)
			in.abandon()
		}
		in.session = next
		in.opening, in.unresolved = opening{}, record.Amount{}
		in.tally.sessions++
	}
	s := in.session
	if s == nil || s.id != grant.Session || grant.Number <= s.grant.Number {
		return
	}
	if grant.Number != s.grant.Number+1 {
		in.abandon() // receipts were lost, and their credit with them
		return
	}
	if grant = s.followHandover(now, grant); !s.holds() {
		in.gate.Set(now, flow.FiguresOf(grant), flow.CreditOf(grant))
	}
	in.chargeForOthers(grant.Charges)
	for _, receipt := range grant.Receipts {
		if receipt.First > s.next || uint64(receipt.Count) > s.next-receipt.First {
			in.abandon()
			return
		}
		in.settle(now, receipt)
	}
	in.forgetSettled()
	if grant.Carried.GetWrites() == 0 {
		in.attempts.inDoubt = nil
	}
	if s.setGrant(grant); s.holds() || grant.Number == 1 {
		s.heldUntil = now
	}
	s.heard, s.waited = now, s.stageWait(now)
	if grant.Stop == "" {
		in.gate.OnService()
	}
	in.lastGrant, in.lastGrantAt = grant, now
}

// OnClose ends the session at the leader's word.
func (in *Ingress) OnClose(id uint64) {
	in.answering(func() {
		if in.session != nil && in.session.id == id {
			in.lose()
		}
	})
}

// OnLinkDown ends a session that ran over the link.
func (in *Ingress) OnLinkDown(peer string) {
	in.answering(func() {
		if in.opening.leader.Name == peer {
			in.opening = opening{}
		}
		if in.session != nil && in.session.leader.Name == peer {
			in.lose()
		}
	})
}

func (in *Ingress) abandon() {
	in.Send(in.session.leader.Name, wire.Control, &wire.Message{Close: &wire.Close{Session: in.session.id}})
	in.end()
}

// end answers every write of the session. What the leader was sent may yet
// commit; the rest never will.
func (in *Ingress) end() {
	s := in.session
	in.session, in.unresolved = nil, s.grant.Carried.Value()
	in.giveUpAll(s.sent, true)
	in.giveUpAll(s.takeUnsent(), false)
}

func (in *Ingress) giveUpAll(forwards []*forward, sent bool) {
	for _, f := range forwards {
		for i := range f.slots {
			if w := &f.slots[i]; !w.settled {
				first := in.release(f, i)
				in.finish(w, first, in.giveUp(w, sent))
			}
		}
	}
}

func (in *Ingress) giveUp(w *slot, sent bool) (result api.Result) {
	if sent {
		in.unresolved = in.unresolved.Plus(w.amount())
		result = in.gate.Unknown(api.LeaderLost)
	} else {
		result = in.gate.Refuse(api.NoLeader, w.gateway, w.usualCharge())
	}
	result.Scope = in.refusalScope
	return result
}

// Close answers what is waiting, when the validator stops.
func (in *Ingress) Close() {
	in.answering(func() {
		if in.session != nil {
			in.end()
		}
	})
}

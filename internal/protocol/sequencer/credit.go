package sequencer

import (
	"math"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	steerEvery = 10 * time.Millisecond
	idleGrant  = 50 * time.Millisecond
)

// credit is the leader's flow control.
type credit struct {
	window    *flow.Window
	fair      flow.FairRate
	busySince time.Time
	steeredAt time.Time
	stop      string

	writeBytes float64 // the mean of the last thousand or so

	commitRate float64 // writes a second, for the status page
	commits    int     // since the last steer
}

func (c *credit) onCommit(now time.Time, e *entry) {
	if e.isProbe {
		c.window.Probed(now.Sub(e.proposedAt))
	}
	c.window.Commit(e.proposedAt, now, now.Sub(c.busySince), e.recordBytes)
	c.busySince = now
	if count := float64(len(e.writes)); count > 0 {
		c.writeBytes += (float64(e.recordBytes)/count - c.writeBytes) * count / (count + 1000)
	}
	c.commits += len(e.writes)
}

func (s *Sequencer) onReport(now time.Time, session *session, f *wire.Forward) {
	session.claim.Want(now, f.WantedBytes)
	s.credit.fair.Report(f.WantedBytes, f.StarvedBytes, f.HeavyBytes)
	session.reported, session.fullness = f.Held.Value(), float64(f.Fullness)
	if f.GrantSeen >= session.ceilingSince {
		// The ingress now obeys the ceiling, so what it holds above it can only fall.
		session.reserved = session.reserved.Least(session.ceiling.Most(session.reported.Plus(session.carried())))
	}
}

// grant sends receipts as soon as there are any, and credit regularly.
func (s *Sequencer) grant(now time.Time, situation Situation) {
	steer := now.Sub(s.credit.steeredAt) >= steerEvery
	if steer {
		s.steer(now, situation.Slack)
	}
	stopChanged := s.credit.stop != string(situation.Stop)
	s.credit.stop = string(situation.Stop)

	split := false
	for _, a := range s.accounts {
		session := a.session
		if session == nil {
			continue
		}
		regular := steer && (s.backlog().Writes > 0 || s.credit.fair.Rate() > 0 || now.Sub(session.grantedAt) >= idleGrant)
		if !regular && !stopChanged && session.grants > 0 && len(session.receipts) == 0 {
			continue
		}
		if !split {
			s.split(now)
			split = true
		}
		s.Send(a.name, wire.Control, &wire.Message{Grant: s.nextGrant(now, session)})
	}
}

func (s *Sequencer) steer(now time.Time, slack bool) {
	c := &s.credit
	step := now.Sub(c.steeredAt)
	c.commitRate += (float64(c.commits)/step.Seconds() - c.commitRate) * min(1, 2*step.Seconds())
	c.steeredAt, c.commits = now, 0
	c.window.SetSlack(slack)
	if s.Stalled(now) > c.window.Horizon() || c.stop != "" {
		c.fair.Skip()
		return
	}
	// Fullness is averaged over the writes in flight, so idle ingresses do not count.
	var held, full float64
	for _, a := range s.accounts {
		if a.session != nil {
			held += float64(a.session.reported.Bytes)
			full += float64(a.session.reported.Bytes) * a.session.fullness
		}
	}
	c.fair.Steer(min(step, 2*steerEvery), c.window, full/max(held, 1), c.writeBytes)
}

func (s *Sequencer) split(now time.Time) {
	claims := make([]*flow.Claim, 0, len(s.accounts))
	for _, a := range s.accounts {
		if a.session != nil {
			a.session.claim.Held = float64(a.held.Bytes - a.session.aside.Bytes)
			claims = append(claims, &a.session.claim)
		}
	}
	flow.Split(now, s.credit.window.Size(), s.credit.window.Horizon(), claims)
}

func (s *Sequencer) backlog() (total record.Amount) {
	for _, a := range s.accounts {
		total = total.Plus(a.held)
	}
	return total
}

func (s *Sequencer) nextGrant(now time.Time, session *session) *wire.Grant {
	c := &s.credit
	session.grants++
	session.grantedAt = now
	if ceiling := s.ceilingFor(session); ceiling != session.ceiling {
		session.ceiling, session.ceilingSince = ceiling, session.grants
		session.reserved = session.reserved.Most(ceiling)
	}
	grant := &wire.Grant{
		Session: session.id, Number: session.grants, Receipts: session.receipts,
		CreditBytes: int64(session.claim.Credit), ShareBytes: int64(session.claim.Share),
		Ceiling: wire.AmountOf(session.ceiling), Carried: wire.AmountOf(session.carried()), Stop: c.stop,
		LookupBytes: session.aside.Bytes,
		FairRate:    c.fair.Rate(), WriteBytes: float32(c.writeBytes), HorizonMicros: c.window.Horizon().Microseconds(),
		WindowBytes: int64(c.window.Size()), CommitRate: float32(math.Round(c.commitRate)),
		CommitDelayMicros: c.window.Delay().Microseconds(), Backlog: wire.AmountOf(s.backlog()), Slack: c.window.Slack(),
	}
	session.receipts = nil
	return grant
}

// ceilingFor is a validator's part of the bound. After a change of the bound or
// of the members it is less, until the others have come down to theirs.
func (s *Sequencer) ceilingFor(session *session) record.Amount {
	cluster := s.State.Cluster()
	room := record.Amount{Writes: cluster.MaxBacklog, Bytes: cluster.MaxBacklogBytes}
	for _, other := range s.accounts {
		switch {
		case other == session.account:
		case other.session != nil:
			room = room.Minus(other.session.reserved.Most(other.held))
		default:
			room = room.Minus(other.held)
		}
	}
	return state.Ceiling(cluster).Least(room.Most(session.ceiling))
}

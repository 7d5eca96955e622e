package consensus

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/rank"
)

// shunTimeouts leaves time for every voter's turn.
const shunTimeouts = 5

// shunning replaces a leader that is too slow even to hand over, since its successor would first
// need all that it has queued. Followers that have proved quicker ignore it, and elect another.
type shunning struct {
	// leader and term are the last known, and outlast the shunning.
	leader, term uint64
	lags         bool
	until        time.Time
}

// LaggingTerm is the current term if the bulk lane to its leader lags, or else zero.
func (r *Raft) LaggingTerm() uint64 {
	if r.shunning.lags {
		return r.shunning.term
	}
	return 0
}

func (r *Raft) shuns(now time.Time, term uint64) bool {
	return term == r.shunning.term && now.Before(r.shunning.until)
}

// watchLeader measures this validator against its leader. It believes its own view of a lag, which is
// fresher than a stuck leader's word, only if a majority shares it. One follower cannot tell which end of its link is thin.
func (r *Raft) watchLeader(now time.Time) {
	s := &r.shunning
	leader := r.Peers.WithID(s.leader)
	if s.lags = false; leader == nil || s.term != r.term {
		r.Meter.Advance(now, nil, 0)
		return
	}
	delay, agreed := rank.Of(leader.Name, leader.Pulse).Delay, 0
	if s.lags = r.Peers.Lagging(now, leader); s.lags {
		agreed++
		for _, p := range r.Peers.Voters(now) {
			if p.Pulse.LaggingTerm == r.term {
				agreed++
			}
		}
	}
	stuck := agreed >= r.Peers.Roster().Majority()
	if stuck {
		delay = max(r.Peers.BulkDelay(now, leader), r.Peers.Timeout())
	}
	if r.Meter.Advance(now, leader, delay); stuck && r.Meter.Speed().Tried && !r.shuns(now, r.term) {
		s.until = now.Add(shunTimeouts * r.Peers.Timeout())
		r.Log.Info("the leader's links lag, so another is sought", "term", r.term)
	}
}

// shunnedIn reports whether some follower has shunned this validator in a term.
func (r *Raft) shunnedIn(term uint64) bool {
	return slices.ContainsFunc(r.Peers.Linked(), func(p *peers.Peer) bool { return p.Pulse.GetLaggingTerm() == term && p.Pulse.Tried })
}

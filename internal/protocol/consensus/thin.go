package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
)

const (
	// shunTimeouts leaves time for every voter's turn.
	shunTimeouts = 5
	// Once more leaders than a minority have been shunned in a row, all links may be
	// thin, and a change gains nothing. Then one more may be shunned in each shunEvery.
	shunEvery = 30 * time.Second

	// The ballast to eight voters holds up a link of 6 Mbit/s for a turn. With more,
	// the thinnest links that can still carry pulses would be taken for dead.
	ballastBytes = 4 << 10
)

var ballast = make([]byte, ballastBytes)

// thinLinks keeps the lead from a validator whose links cannot carry the log. Such a
// leader cannot hand over, since its successor would first need all that it has queued.
// So the followers shun it, and elect another.
type thinLinks struct {
	// leader and term are the last known, and outlast the shunning.
	leader, term uint64
	lags         bool

	shunnedTerm  uint64
	shunnedUntil time.Time
	// repaidAt is when the leaders that were shunned have all stopped counting.
	repaidAt time.Time
}

// LaggingTerm is the current term if this validator would shun its leader, or else zero.
func (r *Raft) LaggingTerm() uint64 {
	if r.thin.lags {
		return r.thin.term
	}
	return 0
}

func (r *Raft) shuns(now time.Time, term uint64) bool {
	return term == r.thin.shunnedTerm && now.Before(r.thin.shunnedUntil)
}

// watchLeadersLinks shuns a leader that lags for a majority of voters, who do not lag
// for one another. One follower alone cannot tell which end of its link is thin.
func (r *Raft) watchLeadersLinks(now time.Time) {
	t, majority := &r.thin, r.Peers.Roster().Majority()
	shunning := r.shuns(now, r.term)
	mayShun := shunning || t.repaidAt.Sub(now) <= time.Duration(majority-1)*shunEvery
	t.lags = mayShun && t.term == r.term && r.Peers.Lagging(now, r.Peers.WithID(t.leader))
	if !t.lags || shunning || !r.Peers.Votes(r.Peers.Self.Name, r.id) {
		return
	}
	agreed := 1
	for _, p := range r.Peers.Voters(now) {
		if p.Pulse.LaggingTerm == r.term && !r.Peers.Lagging(now, p) {
			agreed++
		}
	}
	if agreed >= majority {
		t.shunnedTerm, t.shunnedUntil = r.term, now.Add(shunTimeouts*r.Peers.Timeout())
		t.repaidAt = later(t.repaidAt, now).Add(shunEvery)
		r.Log.Info("the leader's links lag, so another is sought", "term", r.term)
	}
}

// sendPreVote tries a candidate's links, which show nothing while they are idle. Its first
// requests go on the bulk lane with some ballast, so on a thin link they come after the next
// voter's. If nobody has won within a timeout, links no longer count.
func (r *Raft) sendPreVote(now time.Time, to *peers.Peer, m *raftpb.Message) {
	e, lane := &r.election, wire.Bulk
	if e.askedAt.IsZero() {
		e.askedAt = now
	}
	switch asking := now.Sub(e.askedAt); {
	case asking > r.Peers.Timeout():
		lane = wire.Control
	case asking < turnTime && !r.Peers.Lagging(now, to):
		m.Context = ballast // Raft reads it only to tell a handover
	}
	r.askForVote(to, lane, m)
}

package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// rivals settles campaigns that begin together. Turns make those rare and cannot rule
// them out, since each voter counts from its own clock and its own view of the others.
// It is forgotten with each term and each leader.
type rivals struct {
	// outrankedAt is when a voter with a better log, or the same log and an earlier name, last asked for a vote.
	outrankedAt time.Time

	// answered holds the voters that have answered this validator's request for votes.
	answered map[uint64]bool
	refused  bool
	lostAt   time.Time
}

// standsAside reports whether this validator leaves its pre-votes uncounted. Raft grants
// any number, so two that ask together would both win, and then split the vote. The
// better one may be unable to win, so the order holds only for a timeout from
// the first request, or from a lost vote.
func (r *Raft) standsAside(now time.Time) bool {
	e := &r.election
	return now.Sub(e.rivals.outrankedAt) < r.turnLength() && now.Sub(later(e.askedAt, e.rivals.lostAt)) <= r.Peers.Timeout()
}

func (r *Raft) hearVote(m *raftpb.Message) {
	v := &r.election.rivals
	if m.GetTerm() != r.term {
		return
	}
	if v.answered == nil {
		v.answered = map[uint64]bool{}
	}
	v.answered[m.GetFrom()] = true
	v.refused = v.refused || m.GetReject()
}

// retryLostVote ends the wait for the voters' disks once all in reach have answered.
// It leaves time to hear from a rival that has won.
func (r *Raft) retryLostVote(now time.Time) {
	e := &r.election
	if !e.rivals.refused {
		return
	}
	for _, p := range r.Peers.Voters(now) {
		if !e.rivals.answered[p.Pulse.RaftId] {
			return
		}
	}
	e.rivals.refused, e.rivals.lostAt = false, now
	e.turnsFrom, e.syncs = now.Add(r.jitter(2*r.turnLength())), syncWait{}
}

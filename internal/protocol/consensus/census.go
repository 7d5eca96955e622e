package consensus

// Release 0.4.0 can neither call a roll nor admit a start, and after a power cut its log may be the only one that can win.
// So an unproved voter asks every voter itself. Whatever it has forgotten is then within the census, and it may elect
// and follow such a validator beyond that. test/model has the rule.

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

// Census is the highest term and the longest log among all voters, at a moment in this validator's present start.
type Census struct {
	Term uint64
	End  record.Mark
}

// Note raises the census to a term, and to some ends of logs.
func (c *Census) Note(term uint64, ends ...record.Mark) {
	c.Term = max(c.Term, term)
	for _, end := range ends {
		if wire.CompareEnds(end, c.End) > 0 {
			c.End = end
		}
	}
}

// censusFor is nil unless there is one, and the peer runs release 0.4.0.
func (r *Raft) censusFor(p *peers.Peer) *Census {
	if p.Pulse.Start != nil {
		return nil
	}
	return r.Machine.Census()
}

// allows lets a pre-vote of any term through, since the candidate could not otherwise reach a term that is high enough.
func (c *Census) allows(request *raftpb.Message) bool {
	return c != nil && (request.GetTerm() > c.Term || request.GetType() == raftpb.MsgPreVote) &&
		wire.CompareEnds(record.Mark{Index: request.GetIndex(), Term: request.GetLogTerm()}, c.End) >= 0
}

// admitByCensus lets any entry of the leader's term prove this start, which can have acknowledged none before.
func (r *Raft) admitByCensus(from *peers.Peer, m *raftpb.Message) {
	leads := m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat
	if c := r.censusFor(from); c != nil && leads && m.GetTerm() > c.Term {
		r.OnAdmission(r.Peers.Self.Start.At(&wire.Mark{Term: m.GetTerm()}))
	}
}

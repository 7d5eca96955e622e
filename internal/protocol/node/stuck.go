package node

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/consensus"
	"github.com/weirlog/weir/internal/protocol/voting"
)

// lostData is true of a log with a damaged end, and of a folder that the peers have failed to mend, which only a leader can
// replace. It is true of a folder that has gone back too, once that can vote, so that the others wait for what it does hold.
func (n *Node) lostData() bool {
	return n.identity.tailCut || n.identity.wentBack && n.running() || !n.stuckSince.IsZero() && n.tickedAt.Sub(n.stuckSince) > repairPatience
}

func (n *Node) noteStuck(now time.Time) {
	if n.stuckSince = cmp.Or(n.stuckSince, now); n.running() || n.reachesBase() && n.replay.blockedAt == 0 || len(n.peers.Members(now)) == 0 {
		n.stuckSince = time.Time{}
	}
}

// voteWhileStuck answers a unanimous candidate in Raft's stead, which cannot run. See voting.Stuck.
func (n *Node) voteWhileStuck(peer string, m *wire.Message) {
	self, hard, request := &n.peers.Self, n.writer.State(), m.Raft
	kind, isRequest := map[raftpb.MessageType]raftpb.MessageType{raftpb.MsgPreVote: raftpb.MsgPreVoteResp, raftpb.MsgVote: raftpb.MsgVoteResp}[request.GetType()]
	if !isRequest || request.GetTo() != self.RaftID || !consensus.TakesForStuck(request) || !n.writer.Idle() ||
		!voting.Allows(&voting.Disk{Start: self.Start}, &voting.Request{Act: voting.Vote, Unanimous: true, Start: m.NamedStart}) {
		return
	}
	answer := func() {
		n.peers.Send(peer, wire.Control, &wire.Message{Raft: &raftpb.Message{
			Type: &kind, From: request.To, To: request.From, Term: new(max(request.GetTerm(), hard.Term)), Reject: new(request.GetTerm() <= hard.Term),
		}})
	}
	if kind == raftpb.MsgPreVoteResp || request.GetTerm() <= hard.Term {
		answer()
		return
	}
	machine{n}.SetStart(self.Start.At(nil))
	n.writer.Save(request.GetTerm(), request.GetFrom(), hard.Commit, answer)
}

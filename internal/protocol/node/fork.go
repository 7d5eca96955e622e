package node

import (
	"errors"
	"slices"

	"github.com/weirlog/weir/internal/protocol/peers"
)

// A sole voter commits without asking anyone, so after a rollback it makes a second log under
// the same ID and epoch. Its counter may pass every peer's note before it meets one, but the
// terms of the two logs differ for good.

// termLeap bounds the random number of terms that a sole voter skips when it starts again,
// so that two starts from one snapshot do not lead in the same term.
const termLeap = 1 << 20

// ErrForked stops a validator, and keeps it from starting again on the same folder.
var ErrForked = errors.New("this folder has gone back to a time when it held the only vote, so it may differ from the log: " +
	"if the other validators have a leader, move it aside and start with an empty one; if they have none, keep it and see `weir recover`")

func (n *Node) soleVoter() bool {
	conf := n.State.Cluster().GetConf()
	return len(conf.GetVotersOutgoing()) == 0 && slices.Equal(conf.GetVoters(), []uint64{n.peers.Self.RaftID})
}

// checkFork distrusts a peer that has committed what this log has not, and never will.
// It stops a sole voter, whose log must hold all that anyone has committed.
func (n *Node) checkFork(p *peers.Peer) (forked bool) {
	if !n.running() || !p.Trusted() || len(p.Pulse.LogId) == 0 {
		return false
	}
	theirs := p.Pulse.GetApplied().Value()
	differs := theirs.Index <= n.applied.Index && n.raft.Contradicts(theirs)
	// While a committed entry waits to be applied, it may have given others a vote.
	lacks := theirs.Index > n.raft.Last().Index && n.soleVoter() && n.applied.Index >= max(n.raft.Commit(), n.State.Index())
	if differs || lacks {
		if p.Distrust = "its log has forked from this one"; n.soleVoter() {
			n.onForgot()
		}
	}
	return differs || lacks
}

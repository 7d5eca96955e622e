package node

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/consensus"
)

// phase is how far the validator has come from its data folder to a running Raft.
// It goes through them in order at start-up, and goes back when its Raft ID, its
// state or its log is replaced.
type phase uint8

const (
	// placing finds the entry at which replay must begin, once there is a checkpoint.
	placing phase = iota
	// replaying reads the log from there, and applies what is known to be committed.
	replaying
	// checking has read the log.
	checking
	// resuming saves the term at which Raft will start.
	resuming
	// running is the only phase in which n.raft is not nil.
	running
)

// enter is the one place where the phase changes.
func (n *Node) enter(next phase) {
	switch {
	case next == running:
		var err error
		n.raft, err = consensus.Start(consensus.Options{
			Writer: n.writer, Peers: n.peers, Machine: machine{n}, Random: n.options.Random, Log: n.options.Log,
			Conf: n.State.Cluster().Conf, Applied: n.applied, Tail: n.recovery.tail, SpreadRate: n.options.SpreadRate,
			Starts: n.State.Cluster().Starts,
		})
		if err != nil {
			n.Fail(err)
			return
		}
		n.recovery = recovery{}
	case n.running():
		n.raft.Stop()
		n.stopLeading()
		n.raft, n.recovery, n.candidacy = nil, recovery{}, consensus.Candidacy{}
	}
	n.phase = next
}

func (n *Node) running() bool { return n.phase == running }

// stopRaft goes back far enough for the Raft ID, the state or the log to be changed.
func (n *Node) stopRaft() {
	if n.running() {
		n.enter(replaying)
	} else {
		n.enter(min(n.phase, checking))
	}
}

// reportedPhase is the phase as users and peers see it, with the validator's role.
func (n *Node) reportedPhase() api.Phase {
	member := n.peers.Roster().Member(n.options.Name)
	switch {
	case n.State.Cluster() == nil && n.recovery.remains:
		return api.PhaseRecovering
	case n.State.Cluster() == nil:
		return api.PhaseEmpty
	case member == nil:
		return api.PhaseRemoved
	case !n.running():
		return api.PhaseRecovering
	case n.raft.Leading():
		return api.PhaseLeader
	case !n.proved():
		return api.PhaseUnproved
	case n.votes():
		return api.PhaseFollower
	case member.Replica && member.Has(n.peers.Self.RaftID):
		return api.PhaseReplica
	}
	return api.PhaseJoining
}

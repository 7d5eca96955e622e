package node

import (
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/consensus"
)

// phase is how far the validator has come from its data folder to a running Raft.
type phase string

const (
	// fetching waits for a checkpoint and IDs that cover all that the log has trimmed.
	fetching phase = "fetching"
	// installing saves such a checkpoint, from a peer or from the founding.
	installing phase = "installing"
	// placing finds the entry at which replay must begin.
	placing phase = "placing"
	// replaying reads the log from there, and applies what is known to be committed.
	replaying phase = "replaying"
	// replacing puts a peer's state or trim point in place of the folder's own.
	replacing phase = "replacing"
	// resuming saves the start and the term under which Raft will run.
	resuming phase = "resuming"
	// running is the only phase in which n.raft is not nil.
	running phase = "running"
)

type event string

const (
	finished event = "finished" // the phase's own work
	// unsettled comes before a change of the Raft ID, the start or the saved commit index.
	unsettled event = "unsettled"
	newState  event = "new state"
	newLog    event = "new log"
)

var transitions = map[phase]map[event]phase{
	fetching:   {finished: placing, unsettled: fetching, newState: installing, newLog: replacing},
	installing: {finished: fetching, unsettled: installing},
	placing:    {finished: replaying, unsettled: placing, newState: installing, newLog: replacing},
	replaying:  {finished: resuming, unsettled: replaying, newState: replacing, newLog: replacing},
	replacing:  {finished: replaying, unsettled: replacing},
	resuming:   {finished: running, unsettled: replaying, newState: replacing, newLog: replacing},
	running:    {unsettled: replaying, newState: replacing, newLog: replacing},
}

// on is the one place where the phase changes.
func (n *Node) on(e event) {
	next, allowed := transitions[n.phase][e]
	switch {
	case !allowed:
		panic(fmt.Sprintf("no event %q can come while %s", e, n.phase))
	case n.running():
		n.raft.Stop()
		n.stopLeading()
		n.raft, n.candidacy = nil, consensus.Candidacy{}
	case next == running:
		var err error
		n.raft, err = consensus.Start(consensus.Options{
			Writer: n.writer, Peers: n.peers, Meter: &n.meter, Machine: machine{n}, Random: n.options.Random, Log: n.options.Log,
			Conf: n.State.Cluster().Conf, Starts: n.State.Cluster().Starts, Recoveries: n.State.Cluster().Recoveries, StateIndex: n.State.Index(),
			Applied: n.applied, Tail: n.replay.tail, LightRate: n.options.LightRate,
		})
		if n.replay = (replay{}); err != nil {
			n.Fail(err)
			return
		}
	}
	n.phase = next
}

// startUp does the next piece of the phase's work. A new Raft ID keeps the writer busy until it is saved.
func (n *Node) startUp(now time.Time) {
	if n.running() || n.replay.reading || !n.writer.Idle() || !n.reachesBase() {
		return
	}
	switch n.phase {
	case fetching:
		n.on(finished)
		n.place()
	case replaying:
		if n.replayMore(now) {
			n.on(finished)
			n.resume(now)
		}
	case resuming:
		n.on(finished)
		for _, p := range n.peers.Members(now) {
			n.checkFork(p)
		}
	default: // a worker ends it
	}
}

func (n *Node) running() bool { return n.phase == running }

// changingFolder reports whether a worker is replacing the state or the log.
func (n *Node) changingFolder() bool { return n.phase == installing || n.phase == replacing }

// reachesBase reports whether the state and the IDs cover all that the log has trimmed. Once placed, the IDs follow the replay.
func (n *Node) reachesBase() bool {
	base, placed := n.log.Base(), n.phase != fetching && n.phase != installing && n.phase != placing
	return n.index != nil && n.State.Index() >= base.Index && (placed || n.index.Covered() >= base.Position)
}

// reportedPhase is the phase as users and peers see it, with the validator's role.
func (n *Node) reportedPhase() api.Phase {
	member := n.peers.Roster().Member(n.options.Name)
	switch {
	case n.State.Cluster() == nil && n.remains:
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

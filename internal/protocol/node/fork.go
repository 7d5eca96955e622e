package node

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/consensus"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
)

// Logs fork only outside the promise: if a majority go back to snapshots together, a disk is trusted
// wrongly, or an operator goes on without a voter that held writes. This limits the harm.

// ErrForked stops a validator, and keeps it from starting again on the same folder.
var ErrForked = errors.New("this folder has gone back to a time when it held the only vote, so it may differ from the log: " +
	"if the other validators have a leader, move it aside and start with an empty one; if they have none, keep it and see `weir recover`")

func (n *Node) soleVoter() bool {
	conf := n.State.Cluster().GetConf()
	return len(conf.GetVotersOutgoing()) == 0 && slices.Equal(conf.GetVoters(), []uint64{n.peers.Self.RaftID})
}

// checkFork distrusts a peer that has committed what this log has not, and never will, or has gone on without its epoch.
// It stops a sole voter, whose log must hold all that anyone has committed.
func (n *Node) checkFork(p *peers.Peer) (forked bool) {
	if !p.Trusted() || len(p.Pulse.LogId) == 0 {
		return false
	}
	differs := n.forkedFrom(p.Pulse)
	if !n.running() && !differs {
		return false
	}
	alone := n.running() && n.soleVoter()
	// While a committed entry waits to be applied, it may have given others a vote.
	lacks := alone && p.Pulse.Applied.GetIndex() > n.raft.Last().Index && n.proved() && n.applied.Index >= max(n.raft.Commit(), n.State.Index())
	n.forks.note(p, differs)
	if !differs && !lacks && !p.Pulse.Forked {
		return false
	}
	if p.Distrust = "its log has forked from this one"; alone && (lacks || n.raft.RulesOut(p.Pulse)) {
		n.onForgot()
	}
	return true
}

func (n *Node) forkedFrom(pulse *wire.Pulse) bool {
	if state.LacksStretch(n.State.Cluster(), n.State.Term(), pulse.Elected) {
		return true
	} else if n.running() {
		return n.raft.ForkedFrom(pulse)
	}
	return consensus.StateForkedFrom(n.State.Cluster(), pulse)
}

// dropForeignRoster forgets members that a peer has brought from another branch of the log.
func (n *Node) dropForeignRoster(now time.Time) {
	own, known := n.State.Cluster().GetRoster(), n.peers.Roster().GetIndex()
	passedBy := func(p *peers.Peer) bool {
		return p.Pulse.RosterIndex < known && known <= p.Pulse.Applied.GetIndex() && leads(p)
	}
	if own != nil && own.Index < known && (known <= n.State.Index() || slices.ContainsFunc(n.peers.Members(now), passedBy)) {
		n.peers.Unlearn(own)
	}
}

// forks is the members whose applied entries or epochs have differed from this validator's. Only the one
// that has applied more can see that, so it tells the other.
type forks struct {
	// proven has an entry for each, which is true if its latest pulse was the proof.
	proven map[string]bool
	// stranded is set while there are any, and this validator is not in a working majority.
	stranded atomic.Bool
	// saved is the names in the folder, so that a restart does not serve a lost branch again.
	saved []string
}

func (f *forks) load(saved []string) {
	f.saved, f.proven = saved, map[string]bool{}
	for _, name := range saved {
		f.proven[name] = false
	}
	f.stranded.Store(len(saved) > 0)
}

func (f *forks) note(p *peers.Peer, differs bool) {
	if _, known := f.proven[p.Name]; known || differs || p.Pulse.Forked {
		if f.proven[p.Name] = differs; !known {
			f.stranded.Store(true) // until the next tick shows that it is in a working majority
		}
	}
}

// tendForks forgets a fork once that member is removed, or is current beside this one.
func (n *Node) tendForks(now time.Time) {
	n.dropForeignRoster(now)
	maps.DeleteFunc(n.forks.proven, func(name string, _ bool) bool {
		member := n.peers.Roster().Member(name)
		return member == nil || n.Current() && n.peerStatus(now, member).Current
	})
	n.forks.stranded.Store(len(n.forks.proven) > 0 && !n.Current())
	if names := n.ForkedFrom(); n.running() && !slices.Equal(names, n.forks.saved) {
		n.forks.saved = names
		n.saveLocal()
	}
}

// outvoted reports whether another branch of the log takes writes, and this one does not.
func (n *Node) outvoted() bool {
	return n.Stranded() && slices.ContainsFunc(n.peers.Linked(), func(p *peers.Peer) bool {
		_, forked := n.forks.proven[p.Name]
		return forked && !p.Trusted() && p.Pulse.GetTakesWrites()
	})
}

// ForkedFrom names those members.
func (n *Node) ForkedFrom() []string { return slices.Sorted(maps.Keys(n.forks.proven)) }

// Stranded reports whether the validator has met a fork, and is not in a working majority.
// Others may then give other records for its positions. Any goroutine may call it.
func (n *Node) Stranded() bool { return n.forks.stranded.Load() }

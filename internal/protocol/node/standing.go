package node

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// ErrSuperseded stops a validator that has met a later epoch of its log.
var ErrSuperseded = errors.New("the cluster has been recovered by force since this folder was in use, so it may hold " +
	"writes that the log has lost: move the folder aside, and start the validator with an empty one. " +
	"If no recovery was meant, stop the validator that was restored, and start this one again as it is")

// ErrOutlived stops a validator whose epoch was to replace one that lives on.
var ErrOutlived = errors.New("this folder is from a restore or a forced recovery, but a majority in an epoch with a lower number still takes writes: " +
	"to keep those writes, move this folder aside, and start the validator with an empty one. " +
	"To give them up, stop that majority for good, and run `weir recover` here")

// workingFor is how long an epoch counts as working after it has lost its leader.
const workingFor = 10 * time.Second

// ownEpochWait is how long a starting validator that has met a later epoch listens for its own,
// which may work, or know that the messenger has been removed.
const ownEpochWait = 3 * time.Second

// outranking is a starting validator's meeting with a later epoch. It runs no Raft meanwhile.
type outranking struct {
	by string // empty if there is none
	at time.Time
}

// standingWait outlasts an election, so that one does not pass for a lost majority.
const standingWait = 2 * time.Second

// Standing tells a restore or a forced recovery whether this validator's cluster works.
func (n *Node) Standing(done func(wire.Standing)) {
	n.Barrier(standingWait, func(working bool) {
		info := n.Info()
		done(wire.Standing{LogID: info.LogID, Epoch: info.Epoch, Working: working})
	})
}

func (n *Node) takesWrites() bool {
	return n.knownLeader().Name != "" && !state.AwaitsRejoins(n.State.Cluster())
}

// compareEpochs stops a validator that has met another epoch of its log, unless its own is the one to go on.
// That is the higher, but an epoch that works never yields to one that does not: its writes would be lost.
func (n *Node) compareEpochs(now time.Time) {
	self := &n.peers.Self
	if n.outlived {
		return
	}
	works := n.takesWrites()
	var higher string
	var higherWorks bool
	var lower []string // the peers that say that a lower epoch takes writes
	for _, p := range n.peers.Linked() {
		switch pulse := p.Pulse; {
		case len(self.LogID) == 0 || !bytes.Equal(pulse.GetLogId(), self.LogID) || n.hearsOfRemoval(p.Name):
		case pulse.Epoch == self.Epoch:
			works = works || p.Trusted() && pulse.TakesWrites
		case pulse.Epoch > self.Epoch:
			higher, higherWorks = p.Name, higherWorks || pulse.TakesWrites
		case pulse.TakesWrites:
			lower = append(lower, p.Name)
		}
	}
	if works {
		n.workedAt, n.outranked = now, false
	} else if higher != "" && !n.outranked {
		n.outranked = true
		n.options.Log.Warn("a peer is in a later epoch; this validator stops unless its own still takes writes", "peer", higher)
	}
	if len(lower) == 0 {
		n.lowerSince = time.Time{}
	} else if n.lowerSince.IsZero() {
		n.lowerSince = now
	}
	idle := now.Sub(n.workedAt) > workingFor
	met := &n.recovery.outranking
	if !idle || n.hearsOfRemoval(met.by) {
		*met = outranking{}
	}
	if higher != "" && idle && met.by == "" {
		*met = outranking{higher, now}
	}
	if idle && met.by == "" { // the messenger has gone, or has been removed
		n.outranked = false
	}
	switch {
	case higherWorks, met.by != "" && (n.running() || now.Sub(met.at) > ownEpochWait):
		n.Fail(ErrSuperseded)
	case len(lower) > 0 && idle && n.phase >= checking && self.RaftID != 0 && n.outlivedBy(now, lower):
		n.yieldForGood()
	}
}

// outlivedBy weighs the word of the peers that say that a lower epoch takes writes. That of a
// minority counts only once it has lasted, since a leader that wakes from a freeze says so too.
func (n *Node) outlivedBy(now time.Time, lower []string) bool {
	roster := n.peers.Roster()
	var listed, listedLower, votersLower int
	for _, m := range roster.GetMembers() {
		if m.Replica {
			continue
		}
		if listed++; slices.Contains(lower, m.Name) {
			if listedLower++; m.Voter != 0 {
				votersLower++
			}
		}
	}
	shutOut := state.AwaitsRejoins(n.State.Cluster()) || roster.Voters()-votersLower < roster.Majority()
	return shutOut && (listedLower > listed/2 || now.Sub(n.lowerSince) > workingFor)
}

// yieldForGood notes that in the folder first. Started again while the others had no leader, it would stop them.
func (n *Node) yieldForGood() {
	n.stopRaft()
	n.outlived, n.recovery.held = true, true
	hard := n.writer.State()
	n.writer.SetLocal(n.local(n.peers.Self.RaftID))
	n.writer.Save(hard.Term, hard.Vote, hard.Commit, func() { n.Fail(ErrOutlived) })
}

// hearsOfRemoval reports whether a peer has shown that a member of the applied state has since been removed.
func (n *Node) hearsOfRemoval(name string) bool {
	return n.State.Cluster().GetRoster().Member(name) != nil && n.peers.Roster().Member(name) == nil
}

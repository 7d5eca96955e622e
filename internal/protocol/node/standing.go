package node

import (
	"bytes"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/peers"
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

// compareEpochs acts on the verdict of weighEpochs.
func (n *Node) compareEpochs(now time.Time) {
	before := n.verdict
	if before == outlived {
		return
	}
	view := n.epochView()
	switch n.verdict, n.epochTimes = weighEpochs(now, view, n.epochTimes); {
	case n.verdict == superseded:
		n.Fail(ErrSuperseded)
	case n.verdict == outlived:
		n.yieldForGood()
	case n.verdict != goOn && before == goOn:
		n.options.Log.Warn("a peer is in a later epoch; this validator stops unless its own still takes writes", "peer", view.higher)
	}
}

func (n *Node) epochView() epochView {
	self := &n.peers.Self
	v := epochView{
		works: n.takesWrites(), messengerRemoved: n.hearsOfRemoval(n.epochTimes.messenger),
		roster: n.peers.Roster(), awaitsRejoins: state.AwaitsRejoins(n.State.Cluster()),
		running: n.running(), replayed: n.phase >= checking && self.RaftID != 0,
	}
	for _, p := range n.peers.Linked() {
		switch pulse := p.Pulse; {
		case len(self.LogID) == 0 || !bytes.Equal(pulse.GetLogId(), self.LogID) || n.hearsOfRemoval(p.Name):
		case pulse.Epoch == self.Epoch:
			v.works = v.works || p.Trusted() && pulse.TakesWrites
		case pulse.Epoch > self.Epoch:
			v.higher, v.higherWorks = p.Name, v.higherWorks || pulse.TakesWrites
		case pulse.TakesWrites, !p.WeighsEpochs() && runsWithMost(p, v.roster):
			v.lower = append(v.lower, p.Name)
		}
	}
	return v
}

// runsWithMost is the sign that release 0.3.0 takes writes, since its pulse does not say.
// Links count only once they have lasted, so folders that have just been started do not show it.
func runsWithMost(p *peers.Peer, roster *wire.Roster) bool {
	return (p.In(api.PhaseLeader) || p.In(api.PhaseFollower)) && int(p.Pulse.Links)+1 > roster.Validators()/2
}

// hidesEpochFrom spares a validator of release 0.3.0, which exits at the first word of a higher epoch. One that
// takes no writes yet says nothing to it while the lower works. Any other must hear at once, before old folders elect a leader.
func (n *Node) hidesEpochFrom(now time.Time, p *peers.Peer) bool {
	switch {
	case p.WeighsEpochs() || !state.AwaitsRejoins(n.State.Cluster()):
		return false
	case p.Pulse == nil:
		return now.Sub(p.LinkedAt) <= listenFor
	}
	lower := len(p.Pulse.LogId) > 0 && p.Pulse.Epoch < n.peers.Self.Epoch
	return lower && (runsWithMost(p, n.peers.Roster()) || n.epochTimes.lowerWorks(now))
}

// yieldForGood notes that in the folder first. Started again while the others had no leader, it would stop them.
func (n *Node) yieldForGood() {
	n.stopRaft()
	n.recovery.held = true
	hard := n.writer.State()
	n.writer.SetLocal(n.local(n.peers.Self.RaftID))
	n.writer.Save(hard.Term, hard.Vote, hard.Commit, func() { n.Fail(ErrOutlived) })
}

// hearsOfRemoval reports whether a peer has shown that a member of the applied state has since been removed.
func (n *Node) hearsOfRemoval(name string) bool {
	return n.State.Cluster().GetRoster().Member(name) != nil && n.peers.Roster().Member(name) == nil
}

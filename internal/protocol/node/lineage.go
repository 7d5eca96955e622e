package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/consensus"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
)

// lineage is the log and the base epoch that a folder's entries belong to. The checkpoint
// says so too, but may be lost while the entries are not, so the identity keeps a copy.
// It is zero for a folder that has had no log, or that release 0.1.0 last ran on.
type lineage struct {
	logID []byte
	epoch uint64
	// disputed is set from when the validator meets another epoch of its log until it takes writes.
	disputed bool
}

var errMoveAside = errors.New("move the folder aside, and start with an empty one")

// checkLineage fails for a peer's state that the validator must not take up.
func (n *Node) checkLineage(checkpoint *wire.Checkpoint) error {
	switch theirs := checkpoint.Cluster; {
	case len(n.lineage.logID) > 0 && !bytes.Equal(n.lineage.logID, theirs.LogId):
		return errors.New("it holds another log")
	case theirs.BaseEpoch() != n.peers.Epoch(), n.lineage.epoch == 0 && !hasBeenIn(theirs, n.options.JoinEpoch):
		return errors.New("it is in another epoch")
	case consensus.StateForkedFrom(theirs, &wire.Pulse{Applied: n.lastSavedAsCommitted()}), slices.ContainsFunc(theirs.Recoveries, n.holdsIDsUndoneBy):
		// No peer can see that once this folder has lost its state, and its sealed IDs would outlast its log.
		return fmt.Errorf("its epoch has undone entries that this folder holds; %w", errMoveAside)
	case state.LacksStretch(theirs, checkpoint.Term, state.LastElected(n.State.Cluster())):
		return fmt.Errorf("its log has forked from this folder's; %w", errMoveAside)
	case state.MayHaveForked(n.State.Cluster(), theirs):
		return fmt.Errorf("this folder is from before both an upgrade and a growth, so it may have gone on as a snapshot; %w", errMoveAside)
	}
	return nil
}

// holdsIDsUndoneBy reports whether the index reaches past the start of an epoch which neither the state nor the log has come to.
// A log that damage has cut short shows nothing of that.
func (n *Node) holdsIDsUndoneBy(r *wire.Recovery) bool {
	return n.index != nil && r.InLog && !r.Lossless && n.index.Covered() > r.LastPosition &&
		!hasBeenIn(n.State.Cluster(), r.Epoch) && n.log.Last().Term < r.Entry.GetTerm()
}

// lastSavedAsCommitted reads nothing from the disk.
func (n *Node) lastSavedAsCommitted() *wire.Mark {
	last := &wire.Mark{Index: n.savedCommit(), Term: n.log.Base().Term}
	for _, first := range n.log.Terms() {
		if first.Index <= last.Index {
			last.Term = first.Term
		}
	}
	return last
}

// hasBeenIn is true for the epoch zero.
func hasBeenIn(c *wire.Cluster, epoch uint64) bool {
	return epoch == 0 || epoch == c.BaseEpoch() || slices.ContainsFunc(c.Recoveries, func(r *wire.Recovery) bool { return r.Epoch == epoch })
}

// excused names the removed validators, which configurations may list for ever. Once a
// majority has joined the epoch it adds the replicas, which no election waits for either. Until then
// it leaves out those that the recovery itself has dropped, since they may be the true cluster.
func (n *Node) excused() []string {
	cluster := n.State.Cluster()
	names := slices.DeleteFunc(slices.Clone(cluster.GetRemoved()), func(name string) bool {
		return n.peers.Roster().Member(name) != nil || state.AwaitsRejoins(cluster) && slices.Contains(cluster.Dropped, name)
	})
	for _, m := range n.peers.Roster().GetMembers() {
		if m.Replica && !state.AwaitsRejoins(cluster) {
			names = append(names, m.Name)
		}
	}
	return names
}

// InOtherEpochs names the peers of other epochs, each with its own. No validator yields to another epoch,
// since none can tell which the operator means.
func (n *Node) InOtherEpochs() (names []string) {
	for _, p := range n.peers.InOtherEpochs() {
		names = append(names, fmt.Sprintf("%s is in epoch %d", p.Name, p.Pulse.LatestEpoch()))
	}
	return names
}

// epochObstacle says what the operator must settle, if the validator takes no writes and has met other epochs.
func (n *Node) epochObstacle() string {
	others := n.InOtherEpochs()
	switch {
	case len(others) == 0 || n.takesWrites():
		return ""
	case n.lineage.epoch != 0:
		return fmt.Sprintf("its folder is of epoch %d, but %s; move aside the folders of the epoch that you do not mean, and start those validators with empty ones",
			cmp.Or(n.State.Cluster().GetEpoch(), n.lineage.epoch), strings.Join(others, ", "))
	case n.options.JoinEpoch != 0 && n.peers.Roster() == nil:
		return fmt.Sprintf("its configuration has join_epoch %d, but %s", n.options.JoinEpoch, strings.Join(others, ", "))
	case n.peers.Epoch() != 0:
		return ""
	}
	for _, name := range n.peers.Unheard() {
		others = append(others, name+" is out of reach")
	}
	return fmt.Sprintf("it has no log, and cannot tell which epoch to join: %s; start the others with empty folders, or set join_epoch in its configuration",
		strings.Join(others, ", "))
}

// watchEpochs decides Bypassed.
func (n *Node) watchEpochs() {
	rivals := slices.DeleteFunc(n.peers.InOtherEpochs(), func(p *peers.Peer) bool { return !bytes.Equal(p.Pulse.LogId, n.lineage.logID) })
	n.lineage.disputed = !n.takesWrites() && (n.lineage.disputed || len(rivals) > 0)
	n.bypassed.Store(!n.takesWrites() && slices.ContainsFunc(rivals, func(p *peers.Peer) bool { return p.Pulse.TakesWrites }))
}

// Bypassed reports whether the log takes writes in another epoch, and none in this one. A client that
// the validator served would then miss those writes, or revoke a key in vain. Any goroutine may call it.
func (n *Node) Bypassed() bool { return n.bypassed.Load() }

// BaseEpoch is that of the folder, or zero if it has had no log.
func (n *Node) BaseEpoch() uint64 { return n.lineage.epoch }

package node

import (
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
)

// recall is a start's way back to the state on which the validator had acted before. A checkpoint
// may still hold a token or a member that a later entry removed, so until then it judges neither.
type recall struct {
	// through is the commit index that the folder held at the start.
	through uint64
	over    bool
	// warnedBy names the peers whose notes showed meanwhile that the folder has gone back in time.
	warnedBy []string
}

// Recalling reports whether the validator is on that way, and can go on without its peers.
// Once false, it stays so.
func (n *Node) Recalling() bool {
	r := &n.recall
	r.over = r.over || n.running() || n.State.Index() >= min(r.through, n.log.Last().Index) || n.replayNeedsPeers()
	return !r.over
}

// replayNeedsPeers covers a full disk, on which only a peer's word of a trim can make room.
func (n *Node) replayNeedsPeers() bool {
	return !n.reachesBase() || n.recovery.blockedAt != 0 || n.shortOfSpace() && (n.index.Full() || n.peers.Self.RaftID == 0)
}

// keepWarning takes a pulse that cannot be judged yet. Its sender may be out of reach once it can.
func (n *Node) keepWarning(peer string, pulse *wire.Pulse) {
	if r := &n.recall; pulse != nil && n.peers.Warns(pulse) && !slices.Contains(r.warnedBy, peer) {
		r.warnedBy = append(r.warnedBy, peer)
	}
}

// heedWarnings acts on those that came from peers that have not been removed, and reports whether any did.
func (n *Node) heedWarnings() (warned bool) {
	warned = slices.ContainsFunc(n.recall.warnedBy, func(peer string) bool { return !n.wasRemoved(peer) })
	if n.recall.warnedBy = nil; warned {
		n.onForgot()
	}
	return warned
}

package node

// recall is a start's way back to the state on which the validator had acted before. A checkpoint
// may still hold a token or a member that a later entry removed, so until then it judges neither.
type recall struct {
	// through is the commit index that the folder held at the start.
	through uint64
	over    bool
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
	return !n.reachesBase() || n.replay.blockedAt != 0 || n.shortOfSpace() && (n.index.Full() || n.peers.Self.RaftID == 0)
}

package node

// recall is a start's way back to the state on which the validator had acted before. A checkpoint
// may still hold a token or a member that a later entry removed, so until then it judges neither.
type recall struct {
	// through is the commit index that the folder held at the start.
	through uint64
	done    bool
	// needsPeers is set once the replay cannot go on without them.
	needsPeers bool
}

// Recalled reports whether the state holds all that the folder knew to be committed at the start.
func (n *Node) Recalled() bool {
	r := &n.recall
	r.done = r.done || n.running() || n.State.Index() >= min(r.through, n.log.Last().Index)
	return r.done
}

// hearsPeers is false while the validator can get by itself to where it knows whom to believe.
func (n *Node) hearsPeers() bool {
	r := &n.recall
	if n.Recalled() || r.needsPeers {
		return true
	}
	// Only a peer's word of a trim can make room on a full disk.
	r.needsPeers = !n.reachesBase() || n.recovery.blockedAt != 0 || n.shortOfSpace() && (n.index.Full() || n.peers.Self.RaftID == 0)
	return r.needsPeers
}

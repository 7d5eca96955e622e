package node

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/protocol/transfer"
	"github.com/weirlog/weir/internal/storage/record"
)

// ArchiveView is what an uploader needs, to work off the loop.
type ArchiveView struct {
	transfer.Holdings
	Snapshot  state.Snapshot
	Commanded uint64
	Trim      record.Mark
	TrimDue   uint64
	Limiting  bool
	// CheckExpired says that no trim may rely on what has been read again so far.
	CheckExpired bool
	// Current are the validators that are: replicas, then followers, then the Leader.
	Current []string
	Leader  string
}

// ArchiveView returns nil unless the log has an archive, and the validator's state is that of its last applied entry.
func (n *Node) ArchiveView() *ArchiveView {
	if n.State.Cluster().GetArchive() == nil || !n.running() || n.State.Index() != n.applied.Index {
		return nil
	}
	view := &ArchiveView{
		Holdings: n.holdings(), Snapshot: n.State.Snapshot(), Commanded: n.State.Commanded(), Limiting: n.ingressView().Limiting, Leader: n.knownLeader().Name,
	}
	if view.Trim, _ = n.retention.TrimPoint(); view.Trim.Index > n.applied.Index {
		return nil
	}
	if base := n.log.Base(); base.Index > view.Trim.Index && !n.transfers.MayLackStart() { // a restore has left every log starting there
		view.Trim = base
	}
	view.TrimDue = n.retention.WaitingAnywhere()
	inPhase, now := map[api.Phase][]string{}, n.options.Now()
	n.retention.NoteCheck(now, n.applied.Term, false) // the next round may begin before the next tick
	view.CheckExpired = n.retention.Checked(now) < state.Checked(n.State.Cluster())
	for _, m := range n.listed() {
		if status := n.peerStatus(now, m); status.Current || status.Reachable && n.lacksSpace(m.Name) { // only an upload can make room
			inPhase[status.Phase] = append(inPhase[status.Phase], m.Name)
		}
	}
	view.Current = append(append(inPhase[api.PhaseReplica], inPhase[api.PhaseFollower]...), inPhase[api.PhaseLeader]...)
	return view
}

// ExpectTrim has the archive read again through a position, and returns how far a trim may go now.
func (n *Node) ExpectTrim(position uint64) (checked uint64) {
	return n.retention.AskForCheck(n.options.Now(), position)
}

func (n *Node) lacksSpace(name string) bool {
	if name == n.options.Name {
		return n.shortOfSpace()
	}
	return n.peers.Named(name).Pulse.ShortOfSpace
}

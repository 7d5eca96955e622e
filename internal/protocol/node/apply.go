package node

import (
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// machine is the node as Raft sees it.
type machine struct{ *Node }

func (m machine) CanApply(index uint64) bool                 { return m.canApply(index) }
func (m machine) Prepare(committed iter.Seq[*raftpb.Entry])  { m.prepare(committed) }
func (m machine) Apply(e *raftpb.Entry) *raftpb.ConfChangeV2 { return m.apply(e) }

// apply takes the next committed entry, for which canApply must hold.
func (n *Node) apply(e *raftpb.Entry) *raftpb.ConfChangeV2 {
	if e.GetIndex() > n.applier.prepared.Index {
		n.Fail(n.applier.err)
	}
	if n.err != nil {
		return nil
	}
	before := n.State.Cluster()
	applied, err := n.State.Apply(e)
	if err != nil {
		n.Fail(err)
		return nil
	}
	described, _ := record.Describe(e) // the applier has opened it
	n.applied = record.Mark{Index: e.GetIndex(), Term: e.GetTerm(), Position: n.applied.Position + uint64(described.Count)}
	n.upkeep.OnApplied(&described)
	if cluster := n.State.Cluster(); cluster != before {
		n.peers.Learn(cluster.Roster)
		n.noteLeaver(before.Roster, cluster.Roster)
	}
	if applied.Ran != nil && n.running() { // a replay at start-up was logged by the run before
		logCommand(n.options.Log, applied)
		n.noteMove(applied.Ran, e.GetTerm())
	}
	if n.leading != nil {
		n.leading.OnApplied(n.applied, applied)
	}
	// A reader that this entry releases must find it there.
	n.publish()
	return applied.ConfChange
}

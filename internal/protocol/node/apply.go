package node

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// machine is the node as Raft sees it.
type machine struct{ *Node }

func (m machine) CanApply() bool                             { return m.canApply() }
func (m machine) Apply(e *raftpb.Entry) *raftpb.ConfChangeV2 { return m.apply(e) }

func (n *Node) canApply() bool { return n.err == nil && !n.index.Full() }

// apply takes the next committed entry.
func (n *Node) apply(e *raftpb.Entry) *raftpb.ConfChangeV2 {
	if n.err != nil {
		return nil
	}
	before := n.State.Cluster()
	applied, err := n.State.Apply(e)
	if err == nil {
		err = n.applyRecords(e)
	}
	if err != nil {
		n.Fail(err)
		return nil
	}
	if cluster := n.State.Cluster(); cluster != before {
		n.peers.Learn(cluster.Roster)
	}
	if applied.Ran != nil && n.running() { // a replay at start-up was logged by the run before
		logCommand(n.options.Log, applied)
	}
	if n.leading != nil {
		n.leading.OnApplied(n.applied, applied)
	}
	// A reader that this entry releases must find it there.
	n.publish()
	return applied.ConfChange
}

// applyRecords takes an entry of any kind. It needs no payload.
func (n *Node) applyRecords(e *raftpb.Entry) error {
	batch, err := n.Reader.OpenNext(e)
	if err != nil {
		return err
	}
	position, err := batch.After(n.applied.Position)
	if err != nil {
		return err
	}
	if batch.Count > 0 {
		n.index.Add(batch.First, batch.Heads)
		n.index.BoundReplay(batch.StoredBytes, n.options.ReplayBytes)
		n.Ingress.Committed(n.tickedAt, batch)
	}
	n.applied = record.Mark{Index: e.GetIndex(), Term: e.GetTerm(), Position: position}
	n.upkeep.OnApplied(&batch.Description)
	return nil
}

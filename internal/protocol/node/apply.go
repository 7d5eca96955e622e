package node

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/record"
)

// machine is the node as its replica sees it.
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
	if err != nil {
		n.fail(err)
		return nil
	}
	n.Reader.Keep(e)
	if batch, ok := record.BatchOf(e); ok {
		if batch.First != n.applied.Position+1 {
			n.fail(fmt.Errorf("entry %d starts at position %d, after position %d", e.GetIndex(), batch.First, n.applied.Position))
			return nil
		}
		record.Prefetch(e.Data)
		for position, r := range batch.All() {
			n.index.Add(position, r.Key)
		}
		n.index.BoundReplay(len(e.Data), n.options.ReplayBytes)
		n.Ingress.Committed(n.tickedAt, batch)
		n.applied.Position = batch.Last()
	}
	n.applied.Index, n.applied.Term = e.GetIndex(), e.GetTerm()
	n.upkeep.onApplied(len(e.Data))

	if cluster := n.State.Cluster(); cluster != before {
		n.peers.Learn(cluster.Roster)
	}
	n.logCommand(applied)
	if n.reign != nil {
		n.answerOrder(e.GetIndex(), applied)
	}
	// A reader that this entry releases must find it there.
	n.Reader.Publish(n.applied)
	return applied.ConfChange
}

package node

import (
	"iter"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// applier does, on a worker, all that a committed entry needs for each of its records: it opens the
// entry for readers, adds its IDs to the index and charges its gateways. The loop applies the entry only
// afterwards. So the index is never behind what has been applied, on which the sequencer and lookups rely.
type applier struct {
	busy    bool
	beganAt time.Time
	// prepared is the last entry that it has done.
	prepared record.Mark
	// err is why it cannot do the next.
	err error
	// beganBehind is what indexPastLog was when the running job began.
	beganBehind bool
}

// canApply is also true of the entry at which the applier has failed, so that the node stops exactly there.
func (n *Node) canApply(index uint64) bool {
	return n.err == nil && (index <= n.applier.prepared.Index || n.applier.err != nil)
}

// prepare hands the committed entries that follow the applied one to the applier, if it is free.
func (n *Node) prepare(committed iter.Seq[*raftpb.Entry]) {
	a, index := &n.applier, n.index
	if a.busy || a.err != nil || index.Full() {
		return
	}
	at := a.prepared
	if at.Index < n.applied.Index {
		at = n.applied
	}
	var entries []*raftpb.Entry
	for e := range committed {
		if e.GetIndex() > at.Index {
			entries = append(entries, e)
		}
	}
	var err error
	a.beganBehind = n.indexPastLog()
	a.busy, a.beganAt = true, n.options.Now()
	n.options.Host.Go(host.Applier, func() {
		for _, e := range entries {
			if at, err = n.prepareEntry(index, at, e); err != nil || index.Full() {
				return
			}
		}
	}, func() { *a = applier{prepared: at, err: err} })
}

func (n *Node) applierWait(now time.Time) time.Duration {
	if !n.applier.busy {
		return 0
	}
	return now.Sub(n.applier.beganAt)
}

// prepareEntry runs on the worker. It needs no payload.
func (n *Node) prepareEntry(index *ids.Index, after record.Mark, e *raftpb.Entry) (record.Mark, error) {
	batch, err := n.Reader.OpenNext(e)
	if err != nil {
		return after, err
	}
	position, err := batch.After(after.Position)
	if err != nil {
		return after, err
	}
	if batch.Count > 0 {
		index.Add(batch.First, batch.Heads)
		index.BoundReplay(batch.StoredBytes, n.options.ReplayBytes)
		n.Ingress.Committed(n.options.Now(), batch)
	}
	return record.Mark{Index: e.GetIndex(), Term: e.GetTerm(), Position: position}, nil
}

// indexPastLog reports whether the index has IDs whose records cannot be read yet, as after a transfer.
func (n *Node) indexPastLog() bool {
	if n.applier.busy {
		return n.applier.beganBehind
	}
	return n.index != nil && n.index.Covered() > max(n.applied.Position, n.applier.prepared.Position)
}

// indexedAhead is for peers to see whether their epoch has undone records whose IDs this validator holds.
// Those can be saved before the commit index is, and no later record would take their place.
func (n *Node) indexedAhead() *wire.Mark {
	if !n.indexPastLog() {
		return nil
	}
	mark := n.indexed
	if mark.Position <= n.applied.Position {
		mark = n.applied
	}
	mark.Position = n.index.Covered()
	return wire.MarkOf(mark)
}

package node

import (
	"errors"
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

func (n *Node) load(found logstore.Recovery) error {
	snapshot, err := state.Load(n.options.Disk)
	missing := errors.Is(err, state.ErrNoCheckpoint)
	if err == nil || missing {
		err = n.loadIdentity(found, snapshot.Checkpoint.GetCluster())
	}
	if err != nil {
		return err
	}
	if missing {
		return n.lookForRemains() // a peer will have one
	}
	// Every epoch and branch of a log shares the index's key, so only the entries show which history the derived IDs are of.
	if n.log.Last().Index == 0 {
		if err := ids.RemoveDerived(n.options.Disk); err != nil {
			return err
		}
	}
	index, err := n.openIndex(snapshot)
	if err == nil {
		n.install(snapshot, index)
	}
	return err
}

func (n *Node) lookForRemains() error {
	aside, err := logstore.HoldsAside(n.options.Disk)
	if err != nil {
		return err
	}
	checkpoint, err := state.HoldsCheckpoint(n.options.Disk)
	if n.remains = aside || checkpoint || n.log.Last().Index > 0; n.remains {
		n.options.Log.Warn("the data folder has no usable checkpoint; it will fetch one from a peer")
		n.upkeep.OnStateLost()
	}
	return err
}

// openIndex may run off the loop.
func (n *Node) openIndex(snapshot state.Snapshot) (*ids.Index, error) {
	cluster := snapshot.Checkpoint.Cluster
	if n.options.Lab && !cluster.Lab {
		return nil, errors.New("the configuration has a lab section, but this log was not founded as a lab")
	}
	return ids.Open(n.options.Disk, n.Reader.Source(), ids.Options{Key: [32]byte(cluster.IndexKey), Span: n.options.IndexSpan, Stagger: n.stagger(cluster)})
}

// stagger is this validator's place, from 0 to 1, in work that they take in turns.
func (n *Node) stagger(cluster *wire.Cluster) float64 {
	members := cluster.Roster.Members
	return float64(max(slices.Index(members, cluster.Roster.Member(n.options.Name)), 0)) / float64(len(members))
}

// install adopts a snapshot that the folder holds.
func (n *Node) install(snapshot state.Snapshot, index *ids.Index) {
	n.State.Restore(snapshot)
	n.index = index
	n.upkeep.Install(snapshot, index)
	n.Reader.SetIndex(index)
	n.peers.SetLog(n.State.Cluster())
	n.lineage = lineage{logID: n.State.Cluster().LogId, epoch: n.State.Cluster().BaseEpoch()}
}

// replaceState saves and adopts a snapshot that did not come from the local log.
func (n *Node) replaceState(snapshot state.Snapshot, done func(error)) {
	n.on(newState)
	n.upkeep.AbandonCheckpoint()
	index := n.index
	committed := n.savedCommit()
	var err error
	n.options.Host.Go(host.Upkeep, func() {
		if index == nil {
			if err = n.dropIDsAfter(committed); err == nil {
				index, err = n.openIndex(snapshot)
			}
		}
		if err == nil {
			err = snapshot.Save(n.options.Disk, state.Snapshot{})
		}
	}, func() {
		if n.on(finished); err == nil {
			n.install(snapshot, index)
		}
		done(err)
	})
}

// dropIDsAfter runs off the loop, for a folder that has lost its checkpoint. Only its log then shows which history the IDs
// are of, as far as checkLineage has compared that. The rest are made or fetched again.
func (n *Node) dropIDsAfter(committed uint64) error {
	last, err := n.log.MarkAt(committed)
	if _, damaged := errors.AsType[*logstore.DamageError](err); damaged {
		last = n.log.Base()
	} else if err != nil {
		return err
	}
	return ids.RemovePast(n.options.Disk, last.Position)
}

// replaceLog drops the log, which ends before base, parts from the cluster's by then,
// or has lost entries after it. The state and the sealed IDs must reach base.
func (n *Node) replaceLog(base record.Mark) {
	if base.Index < n.log.Base().Index {
		n.retireKeeping("its log has lost its oldest records, which it must copy again", base.Index)
	} else if n.replay.blockedAt != 0 {
		// It has acknowledged entries past the damage, which no peer can mend.
		n.retireKeeping("its log is damaged below the others' trim point", n.applied.Index)
	}
	n.on(newLog)
	n.options.Host.Go(host.Applier, func() {}, func() { n.resetLog(base) }) // it must be done with the old log first
}

func (n *Node) resetLog(base record.Mark) {
	if base.Index < n.applied.Index { // readers must not be offered what is about to go
		n.applied = base
		n.publish()
	}
	n.writer.Alone(func() error { return n.log.Reset(base) }, func() {
		n.replay, n.applied, n.applier = replay{reading: n.replay.reading}, base, applier{}
		n.indexed = record.Mark{}
		n.Reader.Rewind(base.Index)
		n.on(finished)
		n.options.Log.Info("the log now starts from a peer's trim point", "position", base.Position+1)
	})
}

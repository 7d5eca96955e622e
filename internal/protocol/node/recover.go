package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	replayBytes = 4 << 20
	repairPoll  = 100 * time.Millisecond
)

// recovery is the work of the phases before running.
type recovery struct {
	// tail is the entries after applied that are not known to be committed.
	tail []*raftpb.Entry
	// cutAt is a damaged entry that is not known to be committed. The log is
	// taken to end before it.
	cutAt uint64
	// blockedAt is a damaged, committed entry that replay waits for a peer to mend.
	blockedAt    uint64
	blockedSince time.Time
	retryAt      time.Time
	reading      bool
	// held is set while something else is changing the folder.
	held bool
	// remains is set if the folder has no usable checkpoint, but holds what is left of a log.
	remains bool
}

func (n *Node) loadState() error {
	snapshot, err := state.Load(n.options.Disk)
	if errors.Is(err, state.ErrNoCheckpoint) {
		return n.lookForRemains() // a peer will have one
	}
	if err != nil {
		return err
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
	if n.recovery.remains = aside || checkpoint || n.log.Last().Index > 0; n.recovery.remains {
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
	n.lineage = lineage{n.State.Cluster().LogId, n.State.Cluster().BaseEpoch()}
}

// replaceState saves and adopts a snapshot that did not come from the local log.
func (n *Node) replaceState(snapshot state.Snapshot, done func(error)) {
	n.stopRaft()
	n.recovery.held = true
	n.upkeep.AbandonCheckpoint()
	index := n.index
	var err error
	n.options.Host.Go(host.Upkeep, func() {
		if index == nil {
			index, err = n.openIndex(snapshot)
		}
		if err == nil {
			err = snapshot.Save(n.options.Disk, state.Snapshot{})
		}
	}, func() {
		if n.recovery.held = false; err == nil {
			n.install(snapshot, index)
		}
		done(err)
	})
}

// replaceLog drops the log, which ends before base, parts from the cluster's by then,
// or has lost entries after it. The state and the sealed IDs must reach base.
func (n *Node) replaceLog(base record.Mark) {
	if base.Index < n.log.Base().Index {
		n.retireKeeping("its log has lost its oldest records, which it must copy again", base.Index)
	} else if n.recovery.blockedAt != 0 {
		// It has acknowledged entries past the damage, which no peer can mend.
		n.retireKeeping("its log is damaged below the others' trim point", n.applied.Index)
	}
	n.stopRaft()
	n.recovery.held = true
	n.writer.Alone(func() error { return n.log.Reset(base) }, func() {
		n.recovery, n.applied = recovery{}, base
		n.enter(replaying)
		n.options.Log.Info("the log now starts from a peer's trim point", "position", base.Position+1)
	})
}

// recover takes the next step toward a running Raft.
func (n *Node) recover(now time.Time) {
	r := &n.recovery
	if r.held || r.reading || now.Before(r.retryAt) || n.peers.Self.RaftID == 0 || !n.writer.Idle() || !n.reachesBase() {
		return
	}
	commit := min(max(n.writer.State().Commit, n.log.Base().Index), n.log.Last().Index)
	if n.phase == placing {
		n.place(commit)
		return
	}
	commit = max(commit, provenByConfChanges(r.tail))
	n.replay(commit)
	end := n.log.Last().Index
	if r.cutAt != 0 {
		end = r.cutAt - 1
	}
	next := n.applied.Index + uint64(len(r.tail)) + 1
	if next <= end {
		n.enter(replaying)
	} else if n.phase == replaying {
		n.enter(checking)
	}
	switch {
	case !n.canApply() && n.applied.Index < commit:
	case n.phase == replaying:
		n.readTail(next, end, commit)
	case n.phase == checking:
		n.resume(now)
		n.enter(resuming)
	default:
		n.enter(running)
		for _, p := range n.peers.Members(now) {
			n.checkFork(p)
		}
	}
}

// reachesBase reports whether the state and the IDs cover all that the log has trimmed.
func (n *Node) reachesBase() bool {
	base := n.log.Base()
	return n.index != nil && n.State.Index() >= base.Index && (n.phase > placing || n.index.Covered() >= base.Position)
}

// place finds the first entry that the state or the ID index lacks.
func (n *Node) place(commit uint64) {
	from, covered := min(n.State.Index(), commit), n.index.Covered()
	var mark record.Mark
	var err error
	n.recovery.reading = true
	n.options.Host.Go(host.Readers, func() {
		if covered < n.log.Last().Position {
			var unindexed uint64
			if unindexed, err = n.log.IndexOf(covered + 1); err != nil {
				return
			}
			from = min(from, unindexed-1)
		}
		mark, err = n.log.MarkAt(from)
	}, func() {
		switch n.recovery.reading = false; {
		case n.phase != placing || n.recovery.held: // the log may have been replaced meanwhile
		case err != nil:
			n.Fail(fmt.Errorf("finding where to resume the log: %w", err))
		default:
			n.applied = mark
			n.enter(replaying)
		}
	})
}

// replay applies the front of the tail, as far as it is committed.
func (n *Node) replay(commit uint64) {
	r := &n.recovery
	for len(r.tail) > 0 && r.tail[0].GetIndex() <= commit && n.canApply() {
		n.apply(r.tail[0])
		r.tail[0] = nil
		r.tail = r.tail[1:]
	}
}

// provenByConfChanges returns an index that must be committed: a leader proposes
// a change of members only after the one before has been applied.
func provenByConfChanges(tail []*raftpb.Entry) uint64 {
	seen := false
	for _, e := range slices.Backward(tail) {
		if e.GetType() == raftpb.EntryConfChangeV2 {
			if seen {
				return e.GetIndex()
			}
			seen = true
		}
	}
	return 0
}

func (n *Node) readTail(next, end, commit uint64) {
	var entries []*raftpb.Entry
	var err error
	read := n.log.Entries
	if next > commit {
		read = n.log.EntriesPatiently // damage here costs the vote
	}
	n.recovery.reading = true
	n.options.Host.Go(host.Readers, func() { entries, err = read(next, end+1, replayBytes) }, func() {
		r := &n.recovery
		if r.reading = false; r.held || next != n.applied.Index+uint64(len(r.tail))+1 {
			return // the log was replaced meanwhile
		}
		_, damaged := errors.AsType[*logstore.DamageError](err)
		if r.blockedAt != next {
			r.blockedSince = n.options.Now()
		}
		switch r.blockedAt = 0; {
		case damaged && next <= commit:
			r.blockedAt, r.retryAt = next, n.options.Now().Add(repairPoll)
		case damaged:
			r.cutAt = next
			n.retire("the tail of its log is damaged")
		case err != nil:
			n.Fail(fmt.Errorf("replaying the log: %w", err))
		default:
			r.tail = append(r.tail, entries...)
		}
	})
}

// resume saves this process's run and start, and the term at which Raft will begin. That is the highest in reach: the log
// may start from a peer's trim point, and Raft confirms all that it knows to be committed to any leader of its term.
func (n *Node) resume(now time.Time) {
	hard := n.writer.State()
	term := max(hard.Term, n.log.Last().Term)
	for _, p := range n.peers.Members(now) {
		term = max(term, p.Pulse.Term)
	}
	if term != hard.Term {
		hard.Vote = 0
	}
	n.writer.SetLocal(n.local(n.peers.Self.RaftID)) // the lineage goes before any entry
	n.writer.Save(term, hard.Vote, n.applied.Index, func() { n.options.Marker.Claim(n.peers.Self.Run) })
}

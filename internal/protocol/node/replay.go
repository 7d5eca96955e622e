package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	replayBytes = 4 << 20
	repairPoll  = 100 * time.Millisecond
)

// replay is how far the log has been read back.
type replay struct {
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
}

// savedCommit is the commit index that the folder shows.
func (n *Node) savedCommit() uint64 {
	return min(max(n.writer.State().Commit, n.log.Base().Index), n.log.Last().Index)
}

// place finds the first entry that the state or the ID index lacks.
func (n *Node) place() {
	from, covered := min(n.State.Index(), n.savedCommit()), n.index.Covered()
	var mark, indexed record.Mark
	var err error
	n.replay.reading = true
	n.options.Host.Go(host.Readers, func() {
		if covered < n.log.Last().Position {
			var unindexed uint64
			if unindexed, err = n.log.IndexOf(covered + 1); err != nil {
				return
			}
			from = min(from, unindexed-1)
		}
		if mark, err = n.log.MarkAt(from); err == nil && min(covered, n.log.Last().Position) > mark.Position {
			indexed, err = n.markOfPosition(min(covered, n.log.Last().Position))
		}
	}, func() {
		switch n.replay.reading = false; {
		case n.phase != placing: // the log may have been replaced meanwhile
		case err != nil:
			n.Fail(fmt.Errorf("finding where to resume the log: %w", err))
		default:
			n.applied, n.indexed = mark, indexed
			n.on(finished)
		}
	})
}

func (n *Node) markOfPosition(position uint64) (record.Mark, error) {
	index, err := n.log.IndexOf(position)
	if err != nil {
		return record.Mark{}, err
	}
	return n.log.MarkAt(index)
}

// replayMore applies the tail as far as it is committed, and reads more. It reports whether nothing is left to do.
func (n *Node) replayMore(now time.Time) (done bool) {
	r := &n.replay
	commit := max(n.savedCommit(), provenByConfChanges(r.tail))
	for len(r.tail) > 0 && r.tail[0].GetIndex() <= commit {
		if !n.canApply(r.tail[0].GetIndex()) {
			n.prepare(slices.Values(r.tail[:min(uint64(len(r.tail)), commit-n.applied.Index)]))
			return false
		}
		n.apply(r.tail[0])
		r.tail[0] = nil
		r.tail = r.tail[1:]
	}
	next, end := n.applied.Index+uint64(len(r.tail))+1, n.log.Last().Index
	if r.cutAt != 0 {
		end = r.cutAt - 1
	}
	if n.err != nil || now.Before(r.retryAt) {
		return false
	}
	if next <= end {
		n.readTail(next, end, commit)
	}
	return next > end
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
	n.replay.reading = true
	n.options.Host.Go(host.Readers, func() { entries, err = read(next, end+1, replayBytes) }, func() {
		r := &n.replay
		if r.reading = false; n.phase != replaying || next != n.applied.Index+uint64(len(r.tail))+1 {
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
	n.writer.Save(term, hard.Vote, n.applied.Index, func() { n.options.Marker.SetRun(n.peers.Self.Run) })
}

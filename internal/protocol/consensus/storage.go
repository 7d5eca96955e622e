package consensus

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// keptApplied of the applied entries stay in memory, for followers a little behind.
	keptApplied = 16 << 20
	// mostDropped of older ones may wait to be freed. The collector doubles that swing in the process's memory.
	mostDropped = 1 << 20
)

// storage is raft.Storage over the durable log. Raft calls it on the loop, so
// it never waits for the disk.
type storage struct {
	log  *logstore.Log
	host host.Host

	hard *raftpb.HardState
	conf *raftpb.ConfState

	base  record.Mark
	terms []record.Mark // the first entry of each term
	last  uint64

	// recent ends at last, and holds every entry that has not been applied.
	recent       []*raftpb.Entry
	droppedBytes int
	appliedBytes int // of the applied ones in recent
	recentBytes  int
}

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hard, s.conf, nil
}
func (s *storage) FirstIndex() (uint64, error) { return s.base.Index + 1, nil }
func (s *storage) LastIndex() (uint64, error)  { return s.last, nil }

// Snapshot never gives one. A follower that is behind the leader's log sees so
// in its pulses, and fetches what it needs itself.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.Index:
		return 0, raft.ErrCompacted
	case index > s.last:
		return 0, raft.ErrUnavailable
	}
	i := sort.Search(len(s.terms), func(i int) bool { return s.terms[i].Index > index })
	if i == 0 || index == s.base.Index {
		return s.base.Term, nil
	}
	return s.terms[i-1].Term, nil
}

// Entries answers "none" for entries that are only on disk, which followers fetch for themselves.
// Raft then sends an empty append. That is outside its documented contract, so a test holds it.
func (s *storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	firstRecent := s.firstRecent()
	if lo >= firstRecent {
		return limit(s.recent[lo-firstRecent:hi-firstRecent], maxSize), nil
	}
	return nil, nil
}

func (s *storage) firstRecent() uint64 { return s.last + 1 - uint64(len(s.recent)) }

func limit(entries []*raftpb.Entry, maxSize uint64) []*raftpb.Entry {
	var bytes uint64
	for i, e := range entries {
		if bytes += uint64(len(e.Data) + entryOverhead); bytes > maxSize && i > 0 {
			return entries[:i:i]
		}
	}
	return slices.Clip(entries)
}

// add takes entries that have become durable.
func (s *storage) add(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].GetIndex()
	if overridden := int(s.last + 1 - first); overridden > 0 {
		s.recentBytes -= size(s.recent[len(s.recent)-overridden:])
	}
	s.recent, s.recentBytes = extend(s.recent, entries), s.recentBytes+size(entries)
	s.last = entries[len(entries)-1].GetIndex()

	s.terms = s.terms[:sort.Search(len(s.terms), func(i int) bool { return s.terms[i].Index >= first })]
	for _, e := range entries {
		if len(s.terms) == 0 || s.terms[len(s.terms)-1].Term != e.GetTerm() {
			s.terms = append(s.terms, record.Mark{Index: e.GetIndex(), Term: e.GetTerm()})
		}
	}
}

// markApplied lets go of the oldest applied entries.
func (s *storage) markApplied(entries []*raftpb.Entry) {
	s.appliedBytes += size(entries)
	drop := 0
	for ; s.appliedBytes > keptApplied; drop++ {
		bytes := size(s.recent[drop : drop+1])
		s.appliedBytes, s.recentBytes = s.appliedBytes-bytes, s.recentBytes-bytes
	}
	// Messages on their way out may share the array, so it is never overwritten;
	// a copy now and then frees what was dropped.
	s.recent, s.droppedBytes = s.recent[drop:], s.droppedBytes+size(s.recent[:drop])
	if s.droppedBytes > mostDropped {
		s.recent, s.droppedBytes = slices.Clone(s.recent), 0
	}
}

// unappliedBytes is the size of the durable entries that have not been applied.
func (s *storage) unappliedBytes() int { return s.recentBytes - s.appliedBytes }

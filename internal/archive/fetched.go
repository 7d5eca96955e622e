package archive

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/logstore"
	"github.com/weirlog/weir/internal/storage/record"
)

// FetchedLog is a Log for a source that can only give entries by their index, such as a cluster over HTTP.
type FetchedLog struct {
	// It holds the entries after Start, through the index Last.
	Start record.Mark
	Last  uint64
	// Fetch returns at least one entry, from an index on.
	Fetch func(from uint64) ([]*raftpb.Entry, error)

	piece []*raftpb.Entry
	// newest is the last batch that has been read, which is nearly always the one that IndexOf is asked for.
	newest record.Description
}

// Base is Start.
func (l *FetchedLog) Base() record.Mark { return l.Start }

// Entries is logstore.Log's.
func (l *FetchedLog) Entries(lo, hi uint64, maxBytes int) (entries []*raftpb.Entry, err error) {
	if lo <= l.Start.Index {
		return nil, logstore.ErrTrimmed
	}
	if len(l.piece) == 0 || lo < l.piece[0].GetIndex() || lo > l.piece[len(l.piece)-1].GetIndex() {
		if l.piece, err = l.Fetch(lo); err != nil {
			return nil, err
		}
	}
	for _, e := range l.piece[lo-l.piece[0].GetIndex():] {
		if maxBytes -= len(e.Data); e.GetIndex() >= hi || maxBytes < 0 && len(entries) > 0 {
			break
		}
		if d, err := record.Describe(e); err == nil && d.Count > 0 && d.Index > l.newest.Index {
			l.newest = d
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// MarkAt looks ever further back for a batch, since only a batch states its position.
func (l *FetchedLog) MarkAt(index uint64) (mark record.Mark, err error) {
	mark = l.Start
	for hi, step := index+1, uint64(1); hi > l.Start.Index+1; step *= 4 {
		lo := hi - min(step, hi-l.Start.Index-1)
		found := false
		for next := lo; next < hi; {
			entries, err := l.Entries(next, hi, readBytes)
			if err != nil {
				return mark, err
			}
			if next += uint64(len(entries)); next > index {
				mark.Index, mark.Term = index, entries[len(entries)-1].GetTerm()
			}
			for _, e := range slices.Backward(entries) {
				if d, err := record.Describe(e); err != nil {
					return mark, err
				} else if d.Count > 0 {
					mark.Position, found = d.Last(), true
					break
				}
			}
		}
		if hi = lo; found {
			break
		}
	}
	return mark, nil
}

// IndexOf is logstore.Log's, for a position that is not past the end.
func (l *FetchedLog) IndexOf(position uint64) (index uint64, err error) {
	if position <= l.Start.Position {
		return 0, logstore.ErrTrimmed
	} else if l.newest.Count > 0 && l.newest.First <= position && position <= l.newest.Last() {
		return l.newest.Index, nil
	}
	first := l.Start.Index + 1
	offset := sort.Search(int(l.Last-first), func(i int) bool {
		var mark record.Mark
		if err == nil {
			mark, err = l.MarkAt(first + uint64(i))
		}
		return mark.Position >= position
	})
	return first + uint64(offset), err
}

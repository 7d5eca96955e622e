package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/storage/disk"
	"github.com/weirlog/weir/internal/storage/record"
)

// segmentOf returns the segment that holds an entry. The caller holds mu.
func (l *Log) segmentOf(index uint64) (*segment, error) {
	return l.segmentBy("entry", index, func(m record.Mark) uint64 { return m.Index })
}

func (l *Log) segmentBy(noun string, target uint64, key func(record.Mark) uint64) (*segment, error) {
	if target <= key(l.segments[0].before) {
		return nil, fmt.Errorf("%s %d: %w", noun, target, ErrTrimmed)
	}
	i := sort.Search(len(l.segments), func(i int) bool { return key(l.segments[i].last) >= target })
	if i == len(l.segments) {
		return nil, fmt.Errorf("%s %d: %w", noun, target, ErrBeyondEnd)
	}
	return l.segments[i], nil
}

// withEntry is withSegment for the segment that holds an entry.
func (l *Log) withEntry(index uint64, use func(*segment)) error {
	return l.withSegment(func() (*segment, error) { return l.segmentOf(index) }, use)
}

// MarkAt returns the mark of an entry, or Base for its index. It works on damaged entries too.
func (l *Log) MarkAt(index uint64) (mark record.Mark, err error) {
	err = l.withEntry(index, func(s *segment) { mark = s.markAt(index) })
	if errors.Is(err, ErrTrimmed) {
		if base := l.Base(); base.Index == index {
			return base, nil
		}
	}
	return mark, err
}

// IndexOf returns the index of the entry that holds the record at position.
func (l *Log) IndexOf(position uint64) (index uint64, err error) {
	find := func() (*segment, error) {
		return l.segmentBy("position", position, func(m record.Mark) uint64 { return m.Position })
	}
	err = l.withSegment(find, func(s *segment) {
		i := sort.Search(len(s.slots), func(i int) bool { return s.slots[i].position >= position })
		index = s.before.Index + 1 + uint64(i)
	})
	return index, err
}

// Entries returns entries from lo on, and below hi: the first, and as many more
// as take up maxBytes on disk in all. It stops early at the end of the log, and
// before a damaged entry. If lo itself is damaged the error is a *DamageError.
//
// The entries share buffers that the log does not use again.
func (l *Log) Entries(lo, hi uint64, maxBytes int) ([]*raftpb.Entry, error) {
	entries, err := l.readStretches(lo, hi, int64(maxBytes))
	if len(entries) == 0 {
		return nil, err
	}
	return entries, nil // The caller meets any error when it reads on.
}

// EntriesPatiently is Entries for a caller that gives up a damaged entry. It takes
// a bad sector for damage only if that lasts.
func (l *Log) EntriesPatiently(lo, hi uint64, maxBytes int) (entries []*raftpb.Entry, err error) {
	outage := l.judged().patiently(func() (bool, error) {
		entries, err = l.Entries(lo, hi, maxBytes)
		_, damaged := errors.AsType[*DamageError](err)
		return damaged, nil
	})
	return entries, cmp.Or(outage, err)
}

// EntriesIn is Entries for a caller that keeps nothing. It reads into buffer, unless
// the first entry is larger than that, and stops at the end of a segment.
func (l *Log) EntriesIn(buffer []byte, lo, hi uint64) ([]*raftpb.Entry, error) {
	run, err := l.stretchFrom(lo, hi, int64(len(buffer)))
	if err != nil {
		return nil, err
	}
	run.buffer = buffer
	entries, err := l.read(run, nil)
	if len(entries) == 0 {
		return nil, err
	}
	return entries, nil
}

func (l *Log) readStretches(lo, hi uint64, budget int64) (entries []*raftpb.Entry, err error) {
	var overrides uint64
	for next := lo; next < hi; {
		run, err := l.stretchFrom(next, hi, budget)
		if err != nil {
			return entries, err
		}
		if next > lo && (run.bytes() > budget || run.overrides != overrides) {
			return entries, run.file.release()
		}
		if entries, err = l.read(run, entries); err != nil || !run.endsSegment {
			return entries, err
		}
		next, budget, overrides = next+uint64(len(run.slots)), budget-run.bytes(), run.overrides
	}
	return entries, nil
}

// stretch is consecutive entries of one segment, to be fetched with one read.
// It holds the file, and frames are never moved, so it stays valid without mu.
type stretch struct {
	file *sharedFile
	*header
	first       uint64
	slots       []slot
	endsSegment bool
	overrides   uint64
	buffer      []byte // to read into, if it is large enough
}

func (s *stretch) offset() int64 { return int64(s.slots[0].offset) }
func (s *stretch) bytes() int64  { return s.slots[len(s.slots)-1].end() - s.offset() }

// stretchFrom plans a read of entry lo, and of those below hi that fit in budget.
func (l *Log) stretchFrom(lo, hi uint64, budget int64) (run stretch, err error) {
	err = l.withEntry(lo, func(s *segment) {
		slots := s.slotsFrom(lo)
		wanted := int(min(uint64(len(slots)), hi-lo))
		fit := sort.Search(wanted, func(i int) bool { return slots[i].end()-int64(slots[0].offset) > budget })
		count := max(1, fit)
		run = stretch{
			file: s.file.hold(), header: &s.header, first: lo, slots: slots[:count],
			endsSegment: count == len(slots) && s != l.active(), overrides: l.overrides,
		}
	})
	return run, err
}

// fetch reads a stretch and releases its file. It calls visit for each entry,
// until visit returns false. A frame that is not whole must not be used.
func (s *stretch) fetch(visit func(index uint64, f frame, whole bool) bool) error {
	data, bad, err := s.readAround(s.offset(), s.bytes())
	if disk.IsUnreadable(err) {
		err = nil // What it did not reach counts as damaged too.
	}
	if err = errors.Join(err, s.file.release()); err != nil {
		return fmt.Errorf("read entry %d: %w", s.first, err)
	}
	for i, at := range s.slots {
		index, start := s.first+uint64(i), min(int64(at.offset)-s.offset(), int64(len(data)))
		f, ok := parseFrame(data[start:], s.seed, int64(at.offset))
		// A bad block needs its repair even if it did hold zeros.
		ok = ok && !slices.ContainsFunc(bad, func(block int64) bool { return block < f.end && f.offset < block+blockBytes })
		if !visit(index, f, ok && f.kind.isEntry() && f.mark.Index == index && f.intact(s.seed)) {
			break
		}
	}
	return nil
}

// read appends the entries of a stretch, up to the first that is damaged.
func (l *Log) read(run stretch, entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	// An Entry's fields are pointers. One allocation serves them all.
	decoded := make([]struct {
		entry       raftpb.Entry
		index, term uint64
		entryType   raftpb.EntryType
	}, len(run.slots))
	var damage error
	err := run.fetch(func(index uint64, f frame, whole bool) bool {
		if !whole {
			damage = l.noteDamage(index)
			return false
		}
		d := &decoded[index-run.first]
		d.index, d.term, d.entryType = index, f.mark.Term, raftpb.EntryType(f.kind-kindEntry)
		d.entry.Index, d.entry.Term, d.entry.Type = &d.index, &d.term, &d.entryType
		if len(f.data) > 0 {
			d.entry.Data = f.data
		}
		entries = append(entries, &d.entry)
		return true
	})
	if err != nil {
		return entries, err
	}
	return entries, damage
}

// Extent is where an entry's frame is stored. The entry's data is the end of it.
type Extent struct {
	File          string
	Offset, Bytes int64
}

// Locate returns the extent of a synced entry, for tools that inspect or damage a folder.
func (l *Log) Locate(index uint64) (extent Extent, err error) {
	err = l.withEntry(index, func(s *segment) {
		at := s.slotsFrom(index)[0]
		extent = Extent{File: s.name(), Offset: int64(at.offset), Bytes: int64(at.size)}
	})
	return extent, err
}

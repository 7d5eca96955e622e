package ids

import "container/heap"

const (
	// Runs are merged into ones of 1, 16 and then 256 spans, and no further.
	mergeRatio   = 16
	mergeClasses = 3
	// maxMergeRuns bounds a merge of runs that are too small to fill a size class.
	maxMergeRuns = 32
	// harmfulRuns is how many runs, short of the last class, make merging due. That costs a rush more than its
	// sealing does, so a log that adds over a span a second may have those of harmfulSeconds.
	harmfulRuns, harmfulSeconds = 3600, 3600
	// vainReadBytes is how many bytes of merging are worth one read in vain.
	vainReadBytes = 32
	// smallMergeBytes is the size of a merge of tombstones that need not wait for spare time. Nor need one
	// of smallMergeRate bytes for each position, or a long rush of many gateways would leave gigabytes of them.
	smallMergeBytes, smallMergeRate = 8 << 20, 3
	// readAheadPages is shared by the runs of one merge.
	readAheadPages = 256
)

// nextMerge picks neighbours of one kind that are small for some size class and
// together fill it, the lowest class first.
func (c tiling) nextMerge(span uint64) tiling {
	if tombstones := c.nextTombstoneMerge(span); tombstones != nil {
		return tombstones
	}
	for class, size := 0, span; class < mergeClasses; class, size = class+1, size*mergeRatio {
		start := 0
		for i, p := range c {
			// Stretches cannot be split, so a coarse run that is partly sealed stays out.
			partial := p.run.kind == coarse && p.extent != p.run.extent
			if 2*p.count() >= size || partial || p.run.kind == tombstone || p.run.kind == outline || p.run.damaged.Load() {
				start = i + 1
				continue
			}
			if p.run.kind != c[start].run.kind {
				start = i
			}
			if i == start && size > p.run.largest(span) {
				start++
				continue
			}
			// The first run of a log is short by the stagger; allow for that.
			if total := p.last - c[start].first + 1; total > size-size/mergeRatio || i+1-start == maxMergeRuns {
				return c[start : i+1]
			}
		}
	}
	return nil
}

// largest is the last size class in which a run begins a merge. Only random IDs gain by the
// largest derived runs, and a backlog would need a filter of the whole of one. A run without
// them still joins such a merge, or it would keep apart those on either side of it.
func (r *run) largest(span uint64) uint64 {
	if r.kind == derived && !r.cover.holdsUntimed() {
		return mergeRatio * span
	}
	return mergeRatio * mergeRatio * span
}

// mergeDue reports that the number of runs has become harmful: there are very
// many, or Find has wasted more on reading them than a merge would cost.
func (x *Index) mergeDue(v *view) bool {
	if v.toMerge == nil {
		return false
	}
	if v.smallTombstonesWait() {
		return true
	}
	most := max(harmfulRuns, harmfulSeconds*x.plan.Load().Rate/x.span)
	return uint64(v.smallRuns) > most || int64(x.vainReads.Load())*vainReadBytes > v.toMerge.bytes()
}

func (v *view) smallTombstonesWait() bool {
	c := v.toMerge
	return c != nil && c[0].run.kind == tombstone && c.bytes() <= max(smallMergeBytes, smallMergeRate*int64(c.end()-c[0].first))
}

// A stream yields entries in order. One that is not wanted has only been passed
// over, and comes out so that the caller can bound its work. Each is valid until the next.
type stream interface {
	next() (e *entry, wanted, ok bool)
	err() error
}

// sliceStream yields entries from a compact form in memory.
type sliceStream[T any] struct {
	items   []T
	expand  func(*T, *entry)
	current entry
}

func streamOf[T any](items []T, expand func(*T, *entry)) stream {
	return &sliceStream[T]{items: items, expand: expand}
}

func (s *sliceStream[T]) next() (e *entry, wanted, ok bool) {
	if len(s.items) == 0 {
		return nil, false, false
	}
	s.expand(&s.items[0], &s.current)
	s.items = s.items[1:]
	return &s.current, true, true
}

func (s *sliceStream[T]) err() error { return nil }

// merger yields the entries of several pieces. It holds no file between calls.
type merger struct {
	cursors cursorHeap
	current entry
	failure error
}

func (s *store) newMerger(pieces tiling, from sortKey) *merger {
	m := &merger{}
	for _, p := range pieces {
		c := s.newCursor(p, max(readAheadPages/len(pieces), 1))
		if c.seek(from) {
			m.cursors = append(m.cursors, c)
		}
		c.release()
		if m.failure = c.err; m.failure != nil {
			break
		}
	}
	heap.Init(&m.cursors)
	return m
}

func (m *merger) next() (e *entry, wanted, ok bool) {
	if len(m.cursors) == 0 || m.failure != nil {
		return nil, false, false
	}
	c := m.cursors[0]
	m.current, wanted = *c.entry(), c.inPiece()
	if c.next() {
		heap.Fix(&m.cursors, 0)
	} else {
		m.failure = c.err
		heap.Pop(&m.cursors)
	}
	c.release()
	return &m.current, wanted, true
}

func (m *merger) err() error { return m.failure }

type cursorHeap []*cursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return h[i].entry().compare(*h[j].entry()) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(c any)        { *h = append(*h, c.(*cursor)) }

func (h *cursorHeap) Pop() any {
	c := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return c
}

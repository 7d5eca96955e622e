package ids

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

// When two outboxes share a gateway, the IDs of the one that is behind fall between IDs that the
// other sent long ago, where no watermark rules them out and no group has a filter any more.
// But a backlog is sent in order of time, so it meets only a run or two at once, and in a sealed run
// only one range of keys. Lookups therefore make filters of the sections that they keep reading in vain.

const (
	// vainReadsForFilter is how often a section is read for nothing before it is read whole, which is up to 170 pages.
	vainReadsForFilter = 16
	// Resends keep no filter for over a span of writes. So theirs count only if they come within so small a
	// part of one, and the filter will then spare about as many reads as it costs.
	resendsPartOfSpan = 8
	// sectionBudget, times the span, is the bytes of all sections' filters. It has room for two runs of 16 spans.
	sectionBudget = 48
	// maxCountedSections bounds the counts of vain reads. Lookups that spread wider than this gain nothing by filters.
	maxCountedSections = 1024
)

// keyRange includes both its ends.
type keyRange struct{ low, high sortKey }

// A section is a filter of all that one run holds in a range of keys.
type section struct {
	keyRange
	keys   uint64
	filter filter
	usedAt atomic.Uint64 // the last position added at that time
}

// sections are in the order of their low ends. They are replaced and not changed.
type sections []*section

// from is how many of the sections begin at or below a key.
func (ss sections) from(key sortKey) int {
	return sort.Search(len(ss), func(i int) bool { return ss[i].low.compare(key) > 0 })
}

func (r *run) filtered() sections {
	if ss := r.sections.Load(); ss != nil {
		return *ss
	}
	return nil
}

// remix spreads the hashes of a section of a derived run, which begin alike, over a whole filter.
// It also keeps a section's false hits apart from those of its group.
func remix(hash uint64) uint64 { return hash * 0x9e3779b97f4a7c15 & (1<<hashBits - 1) }

// sectionOf returns the section that a key falls in, if that has a filter.
func (r *run) sectionOf(key sortKey) *section {
	ss := r.filtered()
	if i := ss.from(key) - 1; i >= 0 && key.compare(ss[i].high) <= 0 {
		return ss[i]
	}
	return nil
}

// sectionRulesOut reports that a run certainly lacks a key. Only a use that keeps the section makes it last longer.
func (x *Index) sectionRulesOut(r *run, p probe, keeps bool) bool {
	s := r.sectionOf(p.keyIn(r))
	if s == nil {
		return false
	}
	if now := x.added.Load(); keeps && s.usedAt.Load() != now {
		s.usedAt.Store(now)
	}
	return !s.filter.mayHold(remix(p.hash))
}

// sectionMaker is shared by the lookups.
type sectionMaker struct {
	mu   sync.Mutex // also serialises changes to the runs' sections; never held across I/O
	vain map[sectionName]vainCount
}

type vainCount struct {
	reads int
	since uint64 // the last position added at the first of them
}

type sectionName struct {
	run shape
	low sortKey
}

// noteVainRead counts a read that did not find a key, and makes a filter if the count is full.
func (x *Index) noteVainRead(r *run, key sortKey, read keyRange, resend bool) {
	if r.kind != derived && r.kind != sealed || r.sectionOf(key) != nil {
		return
	}
	m, name := &x.sections, sectionName{r.shape, read.low}
	m.mu.Lock()
	if m.vain == nil || len(m.vain) >= maxCountedSections {
		m.vain = map[sectionName]vainCount{}
	}
	count, now := m.vain[name], x.added.Load()
	if count.reads == 0 || resend && count.reads < vainReadsForFilter && count.since+x.span/resendsPartOfSpan < now {
		count = vainCount{since: now}
	}
	count.reads++
	m.vain[name] = count
	due := count.reads == vainReadsForFilter // for one lookup alone, since the count goes on rising while it reads
	m.mu.Unlock()
	if !due {
		return
	}
	var made *section
	if x.dropIdleSections() < sectionBudget*x.span {
		made = x.readSection(r, key, read)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if delete(m.vain, name); made != nil {
		ss := r.filtered()
		r.sections.Store(new(slices.Insert(slices.Clone(ss), ss.from(made.low), made)))
	}
}

// readSection gives nil if the run cannot be read. In a sealed run, a section that goes on from
// another is twice its size, since the backlog is evidently working its way through.
func (x *Index) readSection(r *run, key sortKey, of keyRange) *section {
	var least uint64
	if ss := r.filtered(); r.kind == sealed && ss.from(key) > 0 {
		if before := ss[ss.from(key)-1]; before.high.compare(of.low) >= 0 {
			of.low, least = before.high, min(2*before.keys, x.span/8)
		}
	}
	c := x.newCursor(piece{r.extent, r}, loadPages)
	defer c.release()
	var hashes []uint64
	ok := c.seek(of.low)
	for ; ok && (c.entry().sortKey.compare(of.high) <= 0 || uint64(len(hashes)) < least); ok = c.next() {
		if hashes = append(hashes, x.hashOf(c.entry(), r.kind)); c.entry().sortKey.compare(of.high) > 0 {
			of.high = c.entry().sortKey
		}
	}
	if c.err != nil {
		x.noteDamage(c.err)
		return nil
	}
	if !ok {
		of.high = allKeys.high
	}
	s := &section{keyRange: of, keys: uint64(len(hashes)), filter: newFilter(uint64(len(hashes)), leanBits)}
	for _, hash := range hashes {
		s.filter.add(remix(hash))
	}
	s.usedAt.Store(x.added.Load())
	return s
}

// dropIdleSections frees the filters that no key has met for a span of writes, and returns the bytes of the rest.
func (x *Index) dropIdleSections() (bytes uint64) {
	x.sections.mu.Lock()
	defer x.sections.mu.Unlock()
	now := x.added.Load()
	idle := func(s *section) bool { return s.usedAt.Load()+x.span < now }
	for _, r := range x.view.Load().tiling.runs() {
		if ss := r.filtered(); slices.ContainsFunc(ss, idle) {
			r.sections.Store(new(slices.DeleteFunc(slices.Clone(ss), idle)))
		}
		for _, s := range r.filtered() {
			bytes += uint64(len(s.filter)) * filterBlockBytes
		}
	}
	return bytes
}

// recentCells spares AreNew a walk through thousands of runs for each ID of a backlog.
type recentCells [64]atomic.Pointer[cellPieces]

// cellPieces is the pieces whose runs cover a cell.
type cellPieces struct {
	cell   cell
	pieces tiling
}

// runsRuleOut reports, without a read, that the runs of a group lack a key.
func (x *Index) runsRuleOut(v *view, g *group, p probe) bool {
	if p.cell >= untimed {
		return false
	}
	place := &v.cells[p.cell%cell(len(v.cells))]
	slot := place.Load()
	if slot == nil || slot.cell != p.cell {
		slot = &cellPieces{cell: p.cell}
		for _, piece := range v.tiling {
			if piece.run.cover.holds(p.cell) {
				slot.pieces = append(slot.pieces, piece)
			}
		}
		place.Store(slot)
	}
	for _, piece := range slot.pieces.overlapping(g.extent) {
		if !x.sectionRulesOut(piece.run, p, true) {
			return false
		}
	}
	return true
}

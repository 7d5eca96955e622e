package logstore

import (
	"slices"
	"sort"

	"github.com/weirlog/weir/internal/storage/record"
)

// slot locates one entry's frame in its segment.
type slot struct {
	position     uint64 // the last position at or before the entry
	offset, size uint32
}

func (s slot) end() int64 { return int64(s.offset) + int64(s.size) }

// contents is the entries of one segment: those after before, through last.
type contents struct {
	before, last record.Mark
	// terms has the first entry, and each later one that starts a term.
	terms []record.Mark
	// slots[i] is for entry before.Index+1+i. Readers keep using a slice of it
	// without a lock, so no element is ever overwritten.
	slots []slot
}

func emptyAfter(m record.Mark) contents { return contents{before: m, last: m} }

func (c *contents) count() uint64 { return c.last.Index - c.before.Index }

// apply takes in an entry frame or a cut frame, and ignores others.
func (c *contents) apply(f *frame) {
	switch {
	case f.kind == kindCut:
		c.cut(f.mark)
	case f.kind.isEntry():
		c.last = f.mark
		c.terms = extendTerms(c.terms, f.mark)
		c.slots = append(c.slots, slot{f.mark.Position, uint32(f.offset), uint32(f.end - f.offset)})
	}
}

// cut drops the entries after m, which may lie in an earlier segment.
func (c *contents) cut(m record.Mark) {
	if m.Index >= c.last.Index {
		return
	}
	c.last = m
	if m.Index <= c.before.Index {
		c.before = m
	}
	c.terms = marksThrough(c.terms, m.Index)
	c.slots = slices.Clip(c.slots[:min(c.count(), uint64(len(c.slots)))])
}

func extendTerms(terms []record.Mark, entry record.Mark) []record.Mark {
	if len(terms) > 0 && terms[len(terms)-1].Term == entry.Term {
		return terms
	}
	return append(terms, entry)
}

// marksThrough returns those of the sorted marks that are at or below index.
func marksThrough(marks []record.Mark, index uint64) []record.Mark {
	return marks[:sort.Search(len(marks), func(i int) bool { return marks[i].Index > index })]
}

// termAt returns the term of an entry that the segment holds.
func (c *contents) termAt(index uint64) uint64 {
	started := marksThrough(c.terms, index)
	return started[len(started)-1].Term
}

// markAt returns the mark of an entry that the segment holds. It needs the slots.
func (c *contents) markAt(index uint64) record.Mark {
	return record.Mark{Index: index, Term: c.termAt(index), Position: c.slotsFrom(index)[0].position}
}

func (c *contents) slotsFrom(index uint64) []slot { return c.slots[index-c.before.Index-1:] }

// cutBack makes the segments before the last one end where their successors start.
func cutBack(segments []*segment) {
	for i := len(segments) - 1; i > 0; i-- {
		segments[i-1].cut(segments[i].before)
	}
}

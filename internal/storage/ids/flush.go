package ids

import "slices"

// watermarkCost is how many bytes of log must come between two cuts for each watermark,
// since every run stores them all. It keeps them to under one percent.
const watermarkCost = 384

// A cut is a table's keys through some position, which a derived run is to hold.
// The loop may still be adding later ones.
type cut struct {
	table *table
	last  uint64
	summary
}

// BoundReplay takes the size in the log of the records just added. After every
// limit bytes it has Work flush the keys so far, though their table is not full,
// so that a restart need not read those records. It belongs to the loop.
func (x *Index) BoundReplay(bytes, limit int) {
	t := x.active
	if t == nil {
		return
	}
	if t.uncutBytes += bytes; t.uncutBytes < max(limit, watermarkCost*t.gateways) {
		return
	}
	t.uncutBytes = 0
	t.settle()
	c := &cut{t, t.last, summary{slices.Clone(t.cover), slices.Clone(t.watermarks)}}
	x.update(func(v *view) { v.cut = c })
}

// toFlush returns the keys that wait for a derived run, if any do.
func (v *view) toFlush() (c cut, due bool) {
	switch {
	case v.frozen > 0:
		t := v.tables[0]
		return cut{t, t.last, t.summary}, true
	case v.cut != nil && v.cut.last > v.chain.end():
		return *v.cut, true
	}
	return cut{}, false
}

// newFlushJob writes a cut, from a position on, as a derived run.
func newFlushJob(c cut, from uint64) *job {
	e := extent{from, c.last}
	return &job{shape: shape{derived, e}, temp: "flush", entries: c.table.entries(e), summary: c.summary}
}

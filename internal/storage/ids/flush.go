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
	c := &cut{t, t.last, summary{slices.Clone(t.cover), slices.Clone(t.watermarks), t.unbounded}}
	x.update(func(v *view) { v.cut = c })
}

// toFlush returns the end of the oldest table or cut that waits for a derived run, if one does.
func (v *view) toFlush() (last uint64, due bool) {
	switch {
	case v.frozen > 0:
		return v.tables[0].last, true
	case v.cut != nil && v.cut.last > v.tiling.end():
		return v.cut.last, true
	}
	return 0, false
}

// newFlushJob writes what waits as one derived run. Each run costs pages and syncs of its
// own, so an index that took its tables one at a time might never catch up on a busy disk.
func (v *view) newFlushJob() *job {
	j := &job{shape: shape{derived, extent{first: v.tiling.end() + 1}}, temp: "flush"}
	if v.frozen == 0 {
		j.last, j.summary = v.cut.last, v.cut.summary
		j.entries = entriesOf(j.extent, v.cut.table)
		return j
	}
	tables := v.tables[:v.frozen]
	for tables[len(tables)-1].last-j.first >= 1<<offsetBits {
		tables = tables[:len(tables)-1]
	}
	for _, t := range tables {
		j.last, j.cover, j.watermarks = t.last, j.cover.union(t.cover, runIntervals), j.watermarks.raisedTo(t.watermarks)
		j.unbounded = j.unbounded || t.unbounded
	}
	j.entries = entriesOf(j.extent, tables...)
	return j
}

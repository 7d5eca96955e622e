package ids

import "sync/atomic"

// watermarkCost is how many bytes of log must come between two cuts for each watermark,
// since every run stores them all. It keeps them to under one percent.
const watermarkCost = 384

// fastReplaySeconds is how much of a fast log goes uncut. Its disk reads that back in as long.
const fastReplaySeconds = 2

// A cut is a table's keys through some position, which a derived run is to hold.
// Later ones may still be added.
type cut struct {
	table *table
	last  uint64
}

// cuts decides when the next cut is due.
type cuts struct {
	uncutBytes atomic.Int64 // of log, since the last cut or table
	watermarks atomic.Int64 // of the last flush
}

// BoundReplay takes the size in the log of the records just added. After every
// limit bytes it has Work flush the keys so far, though their table is not full,
// so that a restart need not read those records.
func (x *Index) BoundReplay(bytes, limit int) {
	if x.cuts.uncutBytes.Add(int64(bytes)) < max(int64(limit), watermarkCost*x.cuts.watermarks.Load()) {
		return
	}
	if x.fast() && x.added.Load() < x.view.Load().tiling.end()+fastReplaySeconds*x.plan.Load().Rate {
		return
	}
	x.cuts.uncutBytes.Store(0)
	x.update(func(v *view) {
		if last := x.added.Load(); len(v.tables) > v.frozen && last >= v.tables[v.frozen].first {
			v.cut = &cut{v.tables[v.frozen], last}
		}
	})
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
func (x *Index) newFlushJob(v *view) *job {
	j := &job{shape: shape{derived, extent{first: v.tiling.end() + 1}}, temp: "flush"}
	j.watermarks = x.worker.flushWatermarks[:0]
	tables := v.tables[:v.frozen]
	for len(tables) > 0 && tables[len(tables)-1].last-j.first >= 1<<offsetBits {
		tables = tables[:len(tables)-1]
	}
	for _, t := range tables {
		j.last = t.last
		j.noteAll(t.sketchesOf(j.extent))
	}
	if v.frozen == 0 {
		j.last, tables = v.cut.last, []*table{v.cut.table}
		j.noteAll(v.cut.table.sketchesOf(j.extent))
	}
	j.entries, x.worker.flushWatermarks = entriesOf(j.extent, tables...), j.watermarks
	x.cuts.watermarks.Store(int64(j.gateways))
	return j
}

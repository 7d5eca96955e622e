package ids

// A file goes only when none of its IDs is in use, so one that reaches past the horizon keeps those that have expired.
// It sheds them in two steps: they are forgotten, and then the rest is copied to a file of its own.

// A file is copied if at most this part of it is needed. So a horizon that creeps has a third of the IDs
// copied, and on a disk that is short of space each about seven times.
const mostKept, mostKeptIfShort = 0.25, 0.875

// sheds reports whether to copy the positions of a sealed run that are still needed, so that its file can go.
func (p *Plan) sheds(r *run, needed extent) bool {
	part := float64(needed.count()) / float64(r.count())
	pays := part <= mostKept && !p.Patient || part <= mostKeptIfShort && p.ShortOfSpace
	return pays && 2*part*float64(r.size) < float64(p.FreeBytes) // the copy must not be what fills the disk
}

// toShed is the sealed piece to copy, if there is one.
func (x *Index) toShed(v *view) tiling {
	p, plan := v.oldestSealed, x.plan.Load()
	if p.run == nil || p.last <= plan.Horizon || !plan.sheds(p.run, p.extent) {
		return nil
	}
	return tiling{p}
}

// advanceShed goes on with the merge that is under way, or else begins the copy.
func (x *Index) advanceShed(source tiling, b Budget) (Spent, error) {
	if w := &x.worker; w.merging == nil {
		w.merging = &job{shape: shape{sealed, source[0].extent}, temp: "merge", sources: source, entries: x.newMerger(source, sortKey{})}
	}
	return x.advanceMerge(source, b)
}

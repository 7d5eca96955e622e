package ids

// A file goes only when none of its IDs is in use, so one that reaches past the horizon keeps those that have expired.
// A disk that is short of space sheds them: it forgets them, and then copies the rest to a file of their own.

// leastShed is the inverse of the part of a file that must go. So a horizon that creeps has each ID copied a few times at most.
const leastShed = 8

// sheds reports whether to copy the positions of a sealed run that are still needed, so that its file can go.
func (p *Plan) sheds(r *run, needed extent) bool {
	part := float64(needed.count()) / float64(r.count())
	return part <= 1-1.0/leastShed && 2*part*float64(r.size) < float64(p.LastRoom) // the copy must not be what fills the disk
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

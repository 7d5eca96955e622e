package ids

import "slices"

// loadPages is how many pages a loader reads at once.
const loadPages = 48

// loader reads a group's watermarks and filter from its runs. That is left to Work,
// so that Open takes no longer for it; meanwhile more keys need a Find.
type loader struct {
	group  *group
	next   uint64  // the first position not yet read
	cursor *cursor // in the piece at next, if its entries are being read
}

// loadDue reports that a group cannot wait for spare capacity: the saved tops do
// not stand in for it, or Find has wasted a quarter of what loading it would read.
func (x *Index) loadDue(v *view) bool {
	g := v.toLoad
	return g != nil && (!x.saved.covers(g) || 4*int64(x.vainReads.Load())*pageBytes > derived.estimate(g.count()))
}

// load reads about so many entries towards loading v.toLoad.
func (x *Index) load(v *view, entries int) error {
	l := x.worker.loading
	if want := v.toLoad; l == nil || l.group.extent != want.extent || l.group.capacity != want.capacity {
		l = &loader{group: &group{extent: want.extent, capacity: want.capacity, sharp: want.sharp, loaded: true}, next: want.first}
		if want.capacity > 0 {
			l.group.filter = want.newFilter()
		}
	}
	x.worker.loading = nil
	for budget := entries; l.next <= l.group.last; {
		if budget <= 0 {
			x.worker.loading = l
			return nil
		}
		spent, err := l.read(&x.store, v.tiling.overlapping(extent{l.next, l.next})[0], budget)
		if err != nil {
			return err
		}
		budget -= spent
	}
	groups := slices.Clone(v.groups)
	groups[slices.Index(groups, v.toLoad)] = l.group
	groups = groups.fit(x.span)
	x.vainReads.Store(0)
	x.update(func(v *view) { v.groups = groups })
	return nil
}

// read takes in about budget entries or watermarks of a piece, and says how many.
func (l *loader) read(s *store, p piece, budget int) (spent int, err error) {
	g := l.group
	if l.cursor == nil || l.cursor.piece != p {
		watermarks, err := s.readWatermarks(p.run)
		if err != nil {
			return 0, err
		}
		g.cover, g.watermarks = g.cover.union(p.run.cover, groupIntervals), g.watermarks.raisedTo(watermarks)
		spent = len(watermarks) + 1
		if g.filter != nil && (p.run.kind == tombstone || p.run.lacksEntries()) {
			g.unfiltered = g.unfiltered.raisedTo(watermarks)
		}
		if g.filter == nil || p.run.lacksEntries() {
			l.next, l.cursor = p.last+1, nil
			return spent, nil
		}
		l.cursor = s.newCursor(p, loadPages)
	}
	c := l.cursor
	defer c.release()
	k := p.run.kind
	for ; spent < budget; spent++ {
		if !c.next() {
			l.next, l.cursor = p.last+1, nil
			return spent, c.err
		}
		if e := c.entry(); k.place(g.first) <= e.place && e.place <= k.place(g.last) {
			g.filter.add(s.hashOf(e, k))
		}
	}
	return spent, nil
}

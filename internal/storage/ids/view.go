package ids

import (
	"cmp"
	"slices"
	"sort"
)

// extent is a range of positions, both ends included.
type extent struct{ first, last uint64 }

func (e extent) count() uint64 { return e.last - e.first + 1 }

func (e extent) empty() bool { return e.first > e.last }

func (e extent) holds(position uint64) bool { return e.first <= position && position <= e.last }

// A piece is the part of a run that is in use. Later runs, from sealing or
// repair, may have taken over the rest.
type piece struct {
	extent
	run *run
}

// tiling is pieces that cover the positions from 1 on, with no gaps: first the
// primary ones, then the derived. It is replaced and not changed.
type tiling []piece

func (c tiling) end() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].last
}

// overlapping returns the pieces that hold any position of e.
func (c tiling) overlapping(e extent) tiling {
	if e.first > e.last {
		return nil
	}
	c = c[sort.Search(len(c), func(i int) bool { return c[i].last >= e.first }):]
	return c[:sort.Search(len(c), func(i int) bool { return c[i].first > e.last })]
}

// within returns the pieces cut to e.
func (c tiling) within(e extent) tiling {
	c = slices.Clone(c.overlapping(e))
	if len(c) > 0 {
		c[0].first = max(c[0].first, e.first)
		c[len(c)-1].last = min(c[len(c)-1].last, e.last)
	}
	return c
}

// overlay puts p in place of whatever held its positions.
func (c tiling) overlay(p piece) tiling {
	return slices.Concat(c.within(extent{1, p.first - 1}), tiling{p}, c.within(extent{p.last + 1, c.end()}))
}

// runs returns each run of the tiling once.
func (c tiling) runs() []*run {
	runs := make([]*run, 0, len(c))
	for _, p := range c {
		if p.first == p.run.first || !slices.Contains(runs, p.run) {
			runs = append(runs, p.run)
		}
	}
	return runs
}

// bytes is the size of the tiling's files.
func (c tiling) bytes() (total int64) {
	for _, r := range c.runs() {
		total += r.size
	}
	return total
}

// forgotten is the end of the last tombstone.
func (c tiling) forgotten() uint64 {
	for _, p := range slices.Backward(c) {
		if p.run.kind == tombstone {
			return p.last
		}
	}
	return 0
}

func (c tiling) hasFile(name string) bool {
	return slices.ContainsFunc(c, func(p piece) bool { return p.run.name == name })
}

func (c tiling) damaged() bool {
	return slices.ContainsFunc(c, func(p piece) bool { return p.run.damaged.Load() })
}

// view is the state of the index at one moment. Every position known is in a
// table, or else in both a group and the tiling.
type view struct {
	tables []*table
	frozen int  // how many of the tables, from the first, will not change
	cut    *cut // the latest of the table that is not frozen, or nil
	groups groups
	tiling tiling
	// garbage names the files that Work has yet to remove.
	garbage []string
	// trimmed is the position last passed to Want. Sealed runs up to there are
	// repaired from peers, and later ones from the log.
	trimmed uint64
	// cramped holds off the work that has lacked space, until the next new run.
	cramped cramped
	// toppedFrom is the position from which every key has passed through the tops, and none came from a peer.
	toppedFrom uint64

	// The rest follows from the above.
	sealed       uint64 // the end of the primary pieces
	intact       uint64 // the end of the primary pieces before any damage
	damaged      bool   // any piece is, primary or derived
	oldestSealed piece  // of those that are intact, if run is set
	broken       piece  // a damaged or wanted piece to rebuild from the log, if run is set
	toLoad       *group
	toMerge      tiling
	smallRuns    int    // short of the last size class
	toWrite      tiling // held runs
	toRebuild    piece  // the newest that lacks its entries, if run is set
	memory       int64  // of the held runs, and of the lean filters
	untopped     groups // those that the tops do not speak for
	cells        *recentCells
}

type cramped struct{ merging, forgetting bool }

// update publishes a changed copy of the view.
func (x *Index) update(change func(*view)) {
	x.updating.Lock()
	defer x.updating.Unlock()
	v := *x.view.Load()
	change(&v)
	v.sealed, v.intact, v.oldestSealed, v.broken, v.toLoad, v.toMerge = 0, 0, piece{}, piece{}, nil, nil
	v.toWrite, v.toRebuild, v.memory, v.damaged = nil, piece{}, 0, v.tiling.damaged()
	var wanted piece
	v.smallRuns = 0
	for _, p := range v.tiling {
		if 8*p.count() < p.run.largest(x.span) {
			v.smallRuns++
		}
		if v.memory += int64(len(p.run.memory)); p.run.lacksEntries() {
			v.toRebuild = p
		}
		damaged := p.run.damaged.Load()
		if p.run.kind == sealed && !damaged && v.oldestSealed.run == nil {
			v.oldestSealed = p
		}
		if p.run.kind.primary() {
			if !damaged && v.intact == v.sealed {
				v.intact = p.last
			}
			v.sealed = p.last
		}
		if p.run.wanted.Load() {
			wanted = p // the newest will be of use for longest
		}
		if damaged && v.broken.run == nil && (!p.run.kind.primary() || p.first > v.trimmed) {
			v.broken = p
		}
	}
	v.broken = cmp.Or(v.broken, wanted)
	v.untopped, v.cells = nil, new(recentCells)
	for _, g := range v.groups {
		if g.first < v.toppedFrom || g.last > x.added.Load() {
			v.untopped = append(v.untopped, g)
		}
		if !g.sharp {
			v.memory += int64(len(g.filter)) * filterBlockBytes
		}
		if !g.loaded && !v.tiling.overlapping(g.extent).damaged() {
			v.toLoad = g // the newest is the most useful
		}
	}
	if !v.cramped.merging {
		v.toMerge, v.toWrite = v.tiling.nextMerge(x.span), v.tiling.firstHeld(x.span)
	}
	x.view.Store(&v)
}

// install puts a durable run to use. Only the worker changes the tiling and the
// groups, so it can prepare them outside the lock.
func (x *Index) install(r *run) {
	before := x.view.Load()
	p := piece{r.extent, r}
	if !r.kind.primary() {
		p.first = max(p.first, before.sealed+1)
	}
	after := before.tiling
	if p.first <= p.last {
		after = after.overlay(p)
	}
	garbage := slices.DeleteFunc(slices.Clone(before.garbage), after.hasFile)
	for _, old := range append(before.tiling.overlapping(r.extent).runs(), r) {
		if old.name != "" && !after.hasFile(old.name) {
			garbage = append(garbage, old.name)
		}
	}
	groups := before.groups
	if r.last > x.added.Load() {
		groups = groups.reach(after, x.span) // it came from a peer, not through a table
	}
	if r.kind == tombstone {
		groups = groups.forget(after, x.span)
	}
	x.update(func(v *view) { v.tiling, v.groups, v.garbage, v.cramped = after, groups, garbage, cramped{} })
}

// retire drops the first table, which is frozen and wholly in the tiling.
func (x *Index) retire(before *view) {
	t := before.tables[0]
	replaced := before.frozen > 1 && before.tables[1].last <= before.tiling.end() // at once, by the next one's
	if !replaced && x.boundary(x.worker.topsAt+1) <= t.last && (!x.fast() || x.worker.topsAt+filteredSpans*x.span <= t.last) {
		x.worker.topsAt = t.last
		x.saveTops(t.last, before.untopped)
	}
	x.dropIdleSections()
	groups := before.groups.absorb(t, before.tiling.forgotten(), x.span)
	x.update(func(v *view) { v.tables, v.frozen, v.groups = slices.Clone(v.tables[1:]), v.frozen-1, groups })
}

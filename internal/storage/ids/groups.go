package ids

import "slices"

// Sizes of groups, in spans.
const (
	// filteredSpans is the most that a filter is made for. Larger filters would
	// be fewer to test, but each false hit would have more runs to read.
	filteredSpans = 8
	// bareSpans is the size at which a group without a filter stops growing.
	bareSpans = 256
)

const (
	// maxBareGroups bounds the memory of groups that have lost their filters.
	// Keeping several lets a watermark that a wrong clock raised age out of use.
	maxBareGroups = 3
	// filterBudget, times the span, is the bytes of all groups with filters.
	filterBudget = 64
)

// A group summarises the keys at a range of positions, whichever runs hold
// them. It may claim keys that it lacks, never the reverse.
type group struct {
	extent
	summary
	// loaded is false while the watermarks and the filter have yet to be read.
	loaded bool
	// capacity is how many keys the filter has room for; 0 in a bare group.
	capacity uint64
	filter   filter
	// unfiltered is the watermarks of the keys that were not at hand when the filter was made.
	unfiltered watermarks
}

func (g *group) mayHold(p probe) bool {
	return g.cover.holds(p.cell) &&
		(!g.loaded || g.watermarks.mayHold(p.gateway, p.cell) && g.filterMayHold(p))
}

func (g *group) filterMayHold(p probe) bool {
	return g.filter == nil || g.filter.mayHold(p.hash) || watermarked(p.gateway, p.cell) && g.unfiltered.mayHold(p.gateway, p.cell)
}

// joined is a bare group for g and the next one.
func (g *group) joined(next *group) *group {
	both := &group{extent: extent{g.first, next.last}, loaded: g.loaded && next.loaded}
	both.cover = g.cover.union(next.cover, groupIntervals)
	if both.loaded {
		both.watermarks = slices.Clone(g.watermarks).raisedTo(next.watermarks)
	}
	return both
}

// groups covers the positions from 1 on, in order. Like the groups in it, it is
// replaced and not changed.
type groups []*group

func (gs groups) end() uint64 {
	if len(gs) == 0 {
		return 0
	}
	return gs[len(gs)-1].last
}

// absorb adds a frozen table that starts no later than just after the end.
func (gs groups) absorb(t *table, forgotten, span uint64) groups {
	end := gs.end()
	if t.last <= end {
		return gs
	}
	gs = slices.Clone(gs)
	g := &group{extent: extent{end + 1, t.last}, summary: t.summary, loaded: true}
	if n := len(gs) - 1; n >= 0 && gs[n].filter != nil && t.last-gs[n].first < gs[n].capacity {
		g = gs[n].joined(g)
		g.capacity, g.filter, g.unfiltered = gs[n].capacity, slices.Clone(gs[n].filter), gs[n].unfiltered
		gs = gs[:n]
	} else {
		g.capacity = min(end/span+1, filteredSpans) * span // small while the log is
		if forgotten > 0 && !t.cover.holdsUntimed() {      // so that little of it outlasts its keys
			g.capacity = min((end-min(forgotten, end))/span/4+1, filteredSpans) * span
		}
		g.filter = newFilter(g.capacity)
	}
	t.addTo(g.filter)
	return append(gs, g).fit(span)
}

// reach adds groups, yet to be loaded, for the part of a tiling past the end.
func (gs groups) reach(c tiling, span uint64) groups { return gs.reachJoining(0, c, span) }

// reachApart is reach that adds to none of the present groups.
func (gs groups) reachApart(c tiling, span uint64) groups { return gs.reachJoining(len(gs), c, span) }

func (gs groups) reachJoining(firstJoinable int, c tiling, span uint64) groups {
	gs = slices.Clone(gs)
	for _, p := range c.within(extent{gs.end() + 1, c.end()}) {
		g := &group{extent: p.extent, summary: summary{cover: p.run.cover}}
		if n := len(gs) - 1; n >= firstJoinable && !gs[n].loaded && g.last-gs[n].first < filteredSpans*span {
			g, gs = gs[n].joined(g), gs[:n]
		}
		g.capacity = g.count()
		gs = append(gs, g)
	}
	return gs.fit(span)
}

// forget drops the filters of forgotten keys, so that memory follows the retention. It
// stops at random IDs, which have nothing else to spare them a read.
func (gs groups) forget(c tiling, span uint64) groups {
	gs = slices.Clone(gs)
	for i, forgotten := 0, c.forgotten(); i < len(gs) && gs[i].last <= forgotten; i++ {
		if g := gs[i]; g.capacity > 0 && g.cover.holdsUntimed() {
			break
		} else if g.capacity > 0 {
			gs[i] = &group{extent: g.extent, summary: g.summary, loaded: g.loaded}
		}
	}
	return gs.fit(span)
}

// fit, in place, drops the oldest filters that are over the budget, and joins
// bare groups. Those are always the first few.
func (gs groups) fit(span uint64) groups {
	bare := len(gs)
	for used := uint64(0); bare > 0 && gs[bare-1].capacity > 0; bare-- {
		g := gs[bare-1]
		if used += filterBytes(g.capacity) + 4*uint64(len(g.watermarks)); used > filterBudget*span {
			break
		}
	}
	kept := gs[:0]
	for _, g := range gs[:bare] {
		if n := len(kept) - 1; n >= 0 && kept[n].count() < bareSpans*span {
			kept[n] = kept[n].joined(g)
			continue
		}
		if len(kept) == maxBareGroups {
			kept = slices.Replace(kept, 0, 2, kept[0].joined(kept[1]))
		}
		kept = append(kept, &group{extent: g.extent, summary: g.summary, loaded: g.loaded})
	}
	return slices.Concat(kept, gs[bare:])
}

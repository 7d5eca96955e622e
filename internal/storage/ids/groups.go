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
	// filteredHistory is how many spans of the newest keys have lean filters. Sharp ones reach twice as far.
	filteredHistory = 48
	// They reach up to neededReach times further while a heavy sender needs them. The outboxes
	// of one wallet can drift apart by an eighth of a rush.
	neededReach = 4
	// A table's keys get a sharp filter if one in exposedPart needed a filter to be shown new.
	exposedPart = 16
)

// A group summarises the keys at a range of positions, whichever runs hold
// them. It may report keys that it lacks, never the reverse.
type group struct {
	extent
	summary
	// loaded is false while the watermarks and the filter have yet to be read.
	loaded bool
	// capacity is how many keys the filter has room for; 0 in a bare group.
	capacity uint64
	filter   filter
	sharp    bool
	// neededAt is the end of the last table with many timed IDs that needed a sharp filter. Only the worker uses it.
	neededAt uint64
	// unfiltered is the watermarks of the keys that were not at hand when the filter was made.
	unfiltered watermarks
}

func (g *group) newFilter() filter {
	if g.sharp {
		return newFilter(g.capacity, sharpBits)
	}
	return newFilter(g.capacity, leanBits)
}

func (g *group) summaryMayHold(p *probe) bool {
	return g.cover.holds(p.cell) && (!g.loaded || g.watermarks.mayHold(p.gateway, p.cell))
}

func (g *group) filterMayHold(p *probe) bool {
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
// replaced and not changed. Only the last group's filter and watermarks gain keys in place.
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
	keySketches := t.sketchesOf(extent{t.first, t.last})
	g := &group{extent: extent{end + 1, t.last}, loaded: true, sharp: gs.exposed(keySketches)}
	gs.noteNeeded(keySketches, t.last)
	var own cover
	for i, m := range keySketches {
		if i == 0 || m.cell() != keySketches[i-1].cell() {
			own = own.with(m.cell())
		}
	}
	if n := len(gs) - 1; n >= 0 && gs[n].filter != nil && t.last-gs[n].first < gs[n].capacity && (gs[n].sharp || !g.sharp) {
		*g, gs = *gs[n], gs[:n]
	} else {
		g.capacity = min(end/span+1, filteredSpans) * span // small while the log is
		if forgotten > 0 && !own.holdsUntimed() {          // so that little of it outlasts its keys
			g.capacity = min((end-min(forgotten, end))/span/4+1, filteredSpans) * span
		}
		g.filter = g.newFilter()
	}
	g.last, g.cover = t.last, g.cover.union(own, groupIntervals)
	for some := range slices.Chunk(keySketches, batchKeys) {
		g.watermarks.touch(some)
		for _, m := range some {
			g.watermarks = g.watermarks.withShared(m.gateway(), m.cell())
		}
	}
	t.addTo(g.filter)
	return append(gs, g).fit(span)
}

func (gs groups) noteNeeded(keySketches []keySketch, position uint64) {
	const samples, leastPart = 1024, 256
	step := len(keySketches)/samples + 1
	for _, g := range gs {
		count := 0
		for i := 0; g.sharp && g.loaded && i < len(keySketches); i += step {
			if m := keySketches[i]; m.cell() < untimed && g.cover.holds(m.cell()) && g.watermarks.mayHold(m.gateway(), m.cell()) {
				count += step
			}
		}
		if count*leastPart > len(keySketches) {
			g.neededAt = position
		}
	}
}

// exposed reports, from a sample, that neither the tops nor the watermarks showed enough of some keys to be new.
func (gs groups) exposed(keySketches []keySketch) bool {
	var latest watermarks
	part := exposedPart
	if len(gs) > 0 {
		if latest = gs[len(gs)-1].watermarks; gs[len(gs)-1].sharp {
			part *= exposedPart // each change back ends a group early
		}
	}
	count, step := 0, len(keySketches)/4096+1
	for i := 0; i < len(keySketches); i += step {
		if m := keySketches[i]; m&sketchInOrder == 0 && (latest == nil || latest.mayHold(m.gateway(), m.cell())) {
			count += step
		}
	}
	return count*part > len(keySketches)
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
		g.capacity, g.sharp = g.count(), g.cover.holdsUntimed()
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
	for i, used := bare-1, uint64(0); i >= 0 && gs[i].capacity > 0; i-- {
		cost, budget := 2*gs[i].capacity, 2*filteredHistory*span
		if gs[i].sharp {
			cost /= 2
		}
		if gs[i].neededAt+filteredSpans*span > gs.end() {
			budget *= neededReach
		}
		if used += cost; used <= budget {
			bare = i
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

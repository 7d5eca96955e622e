//go:build extras

package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// Over thin lines, neighbours give each other entries that a new leader may yet override.
func TestRegionsCatchUpOverThinLinesWhileLeadersChange(t *testing.T) {
	t.Parallel()
	gave := 0
	schedule(t, 9, func(w *world, _ *machine, _ []*machine) {
		for _, r := range regions {
			inside := w.inRegion(r)
			w.onPaths(inside, without(w.machines, inside...), func(p *path) { p.bytesPerSecond, p.thinUntil = 6*thinRate, w.now+40*time.Second })
		}
		w.offerFor(300, 4*time.Second)
		for range 6 {
			away := w.inRegion(pick(w.random, regions...))[w.random.IntN(3):]
			w.inject(faultNamed(pick(w.random, "pause", "partition", "kill")), away, w.now+2500*ms)
			w.offerFor(300, w.between(2500*ms, 3500*ms))
			// Only the leader's neighbours get its last entries.
			leader := w.leader()
			home := w.inRegion(w.plan.regions[leader.number])
			others, until := without(w.machines, home...), w.now+w.between(300*ms, 2*time.Second)
			w.cut(home, others, until, wire.Control, wire.Bulk)
			w.cut(others, home, until, wire.Control, wire.Bulk)
			w.cut([]*machine{leader}, without(home, leader)[:1], until, wire.Bulk)
			w.offerFor(300, 3*time.Second)
		}
		gave += w.report.Reached[gaveUncommitted]
	}, threeRegions, heavyLoad)
	if t.Logf("%d times, %s", gave, gaveUncommitted); gave == 0 {
		t.Error("that must happen")
	}
}

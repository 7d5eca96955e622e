//go:build extras

package sim

import (
	"testing"
	"time"
)

var silences = []string{"pause", "partition", "power loss", "kill"}

func TestInAHundredElectionsTheLeadReturnsToThePreferredRegionAndStays(t *testing.T) {
	t.Parallel()
	var slowest, longestGap time.Duration
	scheduleSeeds(t, 5, (*world).found, 9, func(w *world, _ *machine, _ []*machine) {
		preferred := pick(w.random, regions...)
		w.prefer(preferred.name)
		w.pass(10 * time.Second)
		for range 20 {
			lost, elections := pick(w.random, w.inRegion(preferred), w.inRegion(preferred), []*machine{w.leader()}), len(w.ledger.leaders)
			length := w.between(time.Second, 2*time.Second)
			w.inject(faultNamed(pick(w.random, silences...)), lost, w.now+length)
			longestGap = max(longestGap, w.longestGap(without(w.machines, lost...), length))
			backAt := w.now
			for w.pass(time.Second); !w.leadsFrom(preferred) && w.now < backAt+patience; {
				w.pass(pollEvery)
			}
			slowest = max(slowest, w.now-backAt)
			if w.pass(time.Second); slowest > 10*time.Second || longestGap > time.Second || len(w.ledger.leaders) > elections+2 {
				w.failf("after a gap of %v and %d elections, %s leads %v after %v came back", longestGap, len(w.ledger.leaders)-elections, w.leader(), slowest, lost)
			}
		}
		w.expectNoElection(61 * time.Second)
	}, threeRegions)
	t.Logf("the longest gap was %v, and the lead was back within %v", longestGap, slowest)
}

func TestTwoRegionsAreLostInTurn(t *testing.T) {
	t.Parallel()
	schedule(t, 9, func(w *world, _ *machine, _ []*machine) {
		var gap time.Duration
		for _, after := range []time.Duration{45 * time.Second, 5 * time.Second} {
			lost := w.inRegion(w.plan.regions[w.leader().number])
			w.inject(faultNamed(pick(w.random, silences...)), lost, w.now+8*time.Second)
			gap = max(gap, w.longestGap(without(w.machines, lost...), 8*time.Second), w.longestGap(w.machines, after))
		}
		if t.Logf("the longest gap was %v", gap); gap > time.Second {
			w.failf("that is too long")
		}
	}, threeRegions)
}

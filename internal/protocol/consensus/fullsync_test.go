package consensus

import (
	"testing"
	"time"
)

// catchUp keeps every sync full. It returns the rate, and the longest sync.
func (g *gauged) catchUp(length time.Duration) (rate float64, longest time.Duration) {
	began, bytes := g.now, 0
	for g.now.Sub(began) < length {
		if g.BareIsDue(g.now) {
			g.sync(0)
		}
		full := fullSync(&g.Gauge)
		bytes, longest = bytes+full, max(longest, g.sync(full))
	}
	return float64(bytes) / g.now.Sub(began).Seconds(), longest
}

func TestACatchUpOnASlowDiskKeepsItsSyncsShort(t *testing.T) {
	g := newGauged(2*ms, 2*mib)
	g.catchUp(5 * time.Second)
	if rate, longest := g.catchUp(10 * time.Second); rate < 0.98*g.rate || longest > 2*longSync {
		t.Errorf("it stored %.0f bytes a second, and a sync took %v", rate, longest)
	}
}

func TestASlowMomentDoesNotShrinkACatchUpsSyncsForGood(t *testing.T) {
	for _, bare := range []time.Duration{2 * ms, 30 * ms, 200 * ms, 600 * ms} {
		for _, rate := range []float64{2 * mib, 11 * mib, 125 * mib} {
			for _, slowBytes := range []bool{false, true} {
				g := newGauged(bare, rate)
				g.catchUp(20 * time.Second)
				if slowBytes {
					g.rate /= 50
				} else {
					g.bare += time.Second
				}
				g.catchUp(10 * time.Second)
				g.bare, g.rate = bare, rate
				g.catchUp(5 * time.Second)
				best := maxSyncBytes / (bare.Seconds() + maxSyncBytes/rate)
				if got, _ := g.catchUp(30 * time.Second); got < 0.85*best {
					t.Errorf("a disk of %v and %.0f bytes a second stored %.0f, and could %.0f", bare, rate, got, best)
				}
			}
		}
	}
}

//go:build extras

package rush

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

const crowdedAt = 200 << 20

// crowded has disks with room to spare, and no queue that ever stands. Waits just grow with the load.
func crowded(ordered bool, rush time.Duration, change func([]machine)) scenario {
	const bytes = 20_000
	at := func(length time.Duration, times float64) phase {
		rate := times * crowdedAt / bytes
		return phase{length: length, rate: 0.08 * rate, walletRate: 0.92 * rate, change: change}
	}
	return scenario{
		seed: 5, machine: machine{rate: 5 * crowdedAt, sync: 600 * time.Microsecond, jitter: 300 * time.Microsecond, crowdedAt: crowdedAt},
		bound: 2000, obeysHints: ordered, rogues: 2, merchants: 1000, recordBytes: bytes, wallets: wallets{outboxes: 12, batch: 5, ordered: ordered},
		phases: []phase{at(3*second, 0.25), at(2*second, 2), at(rush, 2)},
	}
}

func TestARushOnCrowdedCoresIsHeldByItsWait(t *testing.T) {
	for name, ordered := range map[string]bool{"ordered": true, "a flood": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := run(t, crowded(ordered, 15*second, threeRegions))[2]
			figure.AtLeast(t, "goodput, as a part of what crowds the cores", f.byteRate()/crowdedAt, 0.95)
			figure.AtMost(t, "p50", f.wait(0.5), 62*time.Millisecond)
			figure.AtLeast(t, "light first tries", f.lightFraction(), 0.99)
		})
	}
}

func TestHeavySendersLeaveLightOnesRoomUnderAStarvedValidatorsCeiling(t *testing.T) {
	t.Parallel()
	s := crowded(true, 6*second, func(m []machine) { threeRegions(m); m[5].withheld = 0.6 })
	s.bound = 1200
	f := run(t, s)
	figure.AtLeast(t, "light first tries at the onset", f[1].lightFraction(), 0.98)
	figure.AtLeast(t, "light first tries after it", f[2].lightFraction(), 0.995)
}

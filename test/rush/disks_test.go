//go:build extras

package rush

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

func TestDisksThatCanTakeTheWholeRushRefuseNothing(t *testing.T) {
	for name, m := range map[string]machine{
		"50 ms syncs":       {sync: 50 * time.Millisecond, rate: unlimited},
		"35 syncs a second": {sync: time.Millisecond, syncsPerSecond: 35, rate: 200 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := run(t, scenario{seed: 30, machine: m, obeysHints: true, phases: []phase{steadyNormal, onset, onset}})
			figure.AtMost(t, "refusals", together(f...).refused, 0)
			figure.AtMost(t, "p99", f[2].wait(0.99), 200*time.Millisecond)
		})
	}
}

var steadyNormal = phase{length: 4 * second, rate: 25_000}

func TestSlowSyncsAreWorthALongerWait(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 31, machine: machine{sync: 25 * time.Millisecond}, obeysHints: true, phases: []phase{steadyNormal, steady, steady}})
	figure.AtMost(t, "refusals at normal load", f[0].refused, 0)
	figure.AtLeast(t, "goodput", f[2].goodput(), 37_000)
	figure.AtMost(t, "p99", f[2].wait(0.99), 450*time.Millisecond)
	figure.AtLeast(t, "light first tries", f[2].lightFraction(), 0.98)
}

func TestOneFarValidatorCostsLittle(t *testing.T) {
	for name, merchants := range map[string]int{"35,000 gateways": 35_000, "200 gateways": 200} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			far := phase{length: 4 * second, rate: 90_000, change: func(m []machine) { m[3].roundTrip = 150 * time.Millisecond }}
			f := run(t, scenario{seed: 32, merchants: merchants, obeysHints: true, phases: []phase{normal, onset, onset, far, steadyNormal}})
			figure.AtLeast(t, "goodput in the rush", f[3].goodput(), 0.95*f[2].goodput())
			figure.AtLeast(t, "goodput while the outboxes drain", f[4].goodput(), 0.9*diskLimit)
		})
	}
}

func TestLargeRecordsDoNotCrowdOutSmallOnes(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{
		seed: 33, obeysHints: true, rogues: 200, rogueBytes: 256 << 10, roguesObey: true,
		phases: []phase{{length: 2 * second, rate: 18_000}, {length: 20 * second, rate: 18_000, rogueRate: 40}},
	})
	figure.AtLeast(t, "bytes a second", f[1].byteRate(), 0.88*referenceDisk)
	figure.AtLeast(t, "light first tries", f[1].lightFraction(), 0.98)
}

func TestGoodputFollowsADiskWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	rush := func(length time.Duration, change func([]machine)) phase {
		return phase{length: length, rate: 90_000, change: change}
	}
	f := run(t, scenario{seed: 34, obeysHints: true, phases: []phase{
		normal, steady, rush(2*second, diskRate(referenceDisk/4)), rush(second, nil), steady, rush(2*second, diskRate(referenceDisk)), rush(second, nil),
	}})
	figure.AtLeast(t, "goodput in the third second on the slow disk", f[3].goodput(), 0.9*diskLimit/4)
	figure.AtLeast(t, "goodput in the third second after it recovers", f[6].goodput(), 0.9*diskLimit)
}

//go:build extras

package rush

import (
	"fmt"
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
	figure.AtLeast(t, "bytes a second", f[1].byteRate(), 0.92*referenceDisk)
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

// On the slow disk a gateway writes once in three seconds, and learns of a new pace no sooner.
func TestThePaceRisesPromptlyWhenADiskSpeedsUp(t *testing.T) {
	for seed := uint64(101); seed <= 102; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := run(t, scenario{seed: seed, obeysHints: true, phases: []phase{
				normal, steady, {length: 7 * second, rate: 90_000, change: diskRate(referenceDisk / 4)},
				{length: second, rate: 90_000, change: diskRate(referenceDisk)}, {length: second, rate: 90_000},
			}})
			figure.AtLeast(t, "goodput in the second second", f[4].goodput(), 0.9*diskLimit)
		})
	}
}

// throttled is a virtual machine's disk, whose cap passes each slice's bytes at once.
var throttled = machine{sliced: true, journal: 10 << 10, sync: time.Millisecond, jitter: time.Millisecond}

func TestLightGatewaysAreServedOnThrottledDisks(t *testing.T) {
	for name, change := range map[string]func([]machine){
		"slow, with few syncs": everyDisk(func(m *machine) { m.rate, m.syncsPerSecond = 6<<20, 150 }),
		"unequal": func(m []machine) {
			for i := range m {
				m[i].rate = []float64{11, 6, 22, 8}[i%4] * (1 << 20)
			}
		},
		"three sites": func(m []machine) {
			for i := 3; i < len(m); i++ {
				m[i].roundTrip = time.Duration(10+30*(i/3)) * time.Millisecond
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := run(t, scenario{seed: 35, machine: throttled, obeysHints: true, phases: []phase{
				{length: 2 * second, rate: 15_000, change: change}, {length: 3 * second, rate: 90_000}, {length: 8 * second, rate: 90_000},
			}})
			figure.AtLeast(t, "light first tries", f[2].lightFraction(), 0.98)
		})
	}
}

func TestARushResumesAfterEveryDiskStalls(t *testing.T) {
	t.Parallel()
	rush := phase{length: second, rate: 90_000}
	stall := phase{length: 2 * second, rate: 90_000, stall: 2 * second}
	f := run(t, scenario{seed: 36, machine: throttled, obeysHints: true, phases: []phase{normal, onset, steady, stall, rush, rush, steady}})
	figure.AtLeast(t, "goodput in the second second", f[5].goodput(), 0.95*f[2].goodput())
	figure.AtLeast(t, "goodput from then on", f[6].goodput(), 0.95*f[2].goodput())
	figure.AtMost(t, "the longest wait", together(f[5:]...).wait(1), timeout/2)
}

// With so few syncs a second, a write takes longer than the usual wait even when there is no queue.
func TestRationedSyncsOfSmallRecordsAreNotTakenForAQueue(t *testing.T) {
	t.Parallel()
	const rate = 6 << 20
	rush := phase{length: 8 * second, rate: 60_000}
	f := run(t, scenario{
		seed: 37, machine: machine{rate: rate, syncsPerSecond: 23}, merchants: 1000, obeysHints: true,
		phases: []phase{{length: 2 * second, rate: 5000}, rush, rush, rush},
	})
	figure.AtLeast(t, "bytes a second", f[3].byteRate(), 0.8*rate)
}

//go:build extras

package rush

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

func TestNobodyIsLimitedJustUnderCapacity(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 4, phases: []phase{{length: 5 * second, rate: 39_000}}})
	figure.AtMost(t, "refusals", f[0].refused, 0)
}

func TestOutboxesEmptyAtCapacityAfterARush(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 5, obeysHints: true, phases: []phase{normal, onset, steady, {length: 20 * second, rate: 25_000}}})
	figure.AtLeast(t, "accepted on return", f[2].onReturn(), 0.95)
	excess := (90_000 - f[2].goodput()) * (onset.length + steady.length).Seconds()
	figure.AtMost(t, "seconds to settle", f[3].settledAfter.Seconds(), 1.2*excess/(f[2].goodput()-25_000))
}

func TestTenfoldFloodKeepsGoodputAndWaits(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{
		seed: 6, machine: machine{rate: referenceDisk / 4},
		phases: []phase{{length: second, rate: 6000}, {length: second, rate: 115_000}, {length: 5 * second, rate: 115_000}, {length: 2 * second, rate: 6000}},
	})
	figure.AtLeast(t, "goodput", f[2].goodput(), 0.92*diskLimit/4)
	figure.AtMost(t, "p99", f[2].wait(0.99), 100*time.Millisecond)
	figure.AtMost(t, "the last refusal after the flood", f[3].lastRefusalAt, second)
}

func TestRoguesTakeOnlyWhatIsLeft(t *testing.T) {
	t.Parallel()
	flood := phase{length: 3 * second, rate: 25_000, rogueRate: 75_000}
	f := run(t, scenario{seed: 7, obeysHints: true, phases: []phase{normal, flood, flood}})
	figure.AtLeast(t, "light first tries", f[2].lightFraction(), 0.99)
	figure.AtLeast(t, "the merchants' commits a second", float64(f[2].committed-f[2].rogueCommitted)/f[2].seconds, 24_500)
}

// Each ingress knows only of its own writes in flight, so a flooder that tries them all gets
// ahead, and must repay that. Nor may it live on the pauses of the few gateways that obey hints.
func TestAFlooderGainsLittleAmongFewGateways(t *testing.T) {
	for name, c := range map[string]struct {
		machine
		rate, most float64
	}{
		"steady":      {machine{rate: 2 << 20}, 14_000, 1.3},
		"throttled":   {machine{rate: 2 << 20, sliced: true}, 14_000, 1.5},
		"slow syncs":  {machine{rate: 2 << 20, sync: 20 * time.Millisecond}, 14_000, 1.5},
		"a fast disk": {machine{sync: 4 * time.Millisecond}, 50_000, 1.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flood := phase{length: 6 * second, rate: c.rate, rogueRate: c.rate}
			f := run(t, scenario{seed: 14, machine: c.machine, merchants: 7, even: true, obeysHints: true, rogues: 1, phases: []phase{flood, flood}})
			obedient := float64(f[1].committed-f[1].rogueCommitted) / 7
			t.Logf("a flooder gets %.2f shares", float64(f[1].rogueCommitted)/obedient)
			figure.AtMost(t, "its commits over an obedient gateway's", float64(f[1].rogueCommitted)/obedient, c.most)
		})
	}
}

func TestWindowFollowsADiskThatChangesSpeed(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 8, phases: []phase{
		{length: 3 * second, rate: 90_000}, {length: 2 * second, rate: 90_000, change: diskRate(referenceDisk / 4)}, onset,
		{length: 2 * second, rate: 90_000, change: diskRate(referenceDisk)}, onset,
	}})[1:]
	figure.AtMost(t, "p99 on the slow disk", f[1].wait(0.99), 120*time.Millisecond)
	figure.AtLeast(t, "goodput on the slow disk", f[1].goodput(), 0.9*diskLimit/4)
	figure.AtLeast(t, "goodput two seconds after it recovers", f[3].goodput(), 0.9*diskLimit)
}

func TestDefaultsSuitOtherClusters(t *testing.T) {
	for name, s := range map[string]scenario{
		"80 ms round trip":   {seed: 9, machine: machine{roundTrip: 80 * time.Millisecond}},
		"small bound":        {seed: 10, bound: 1800},
		"mixed record sizes": {seed: 11, largeEvery: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.phases = []phase{{length: second, rate: 10_000}, onset, steady}
			f := run(t, s)
			figure.AtLeast(t, "bytes a second", float64(f[2].bytes)/f[2].seconds, 0.85*referenceDisk)
			figure.AtMost(t, "p99", f[2].wait(0.99), 100*time.Millisecond+4*s.roundTrip)
		})
	}
}

func TestFairRateIsSteadyOnAThrottledDisk(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 13, machine: machine{sliced: true}, obeysHints: true, phases: []phase{normal, onset, onset, steady}})
	figure.AtLeast(t, "goodput", f[3].goodput(), 0.94*diskLimit)
	figure.AtLeast(t, "light first tries", f[3].lightFraction(), 0.98)
}

func TestSynchronizedBurstsAreTakenWhole(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 12, burstEvery: 1, obeysHints: true, phases: []phase{{length: 4 * second, rate: 25_000}, {length: 6 * second, rate: 25_000}}})
	figure.AtLeast(t, "goodput", f[1].goodput(), 24_000)
	figure.AtMost(t, "refusals", f[1].refused, 0)
}

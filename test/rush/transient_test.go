//go:build extras

package rush

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

// fastDisks is a few heavy gateways and disks that take 680,000 typical writes a
// second. Each write stands for ten, so the limit is fastLimit.
func fastDisks(seed uint64, roundTrip time.Duration, phases ...phase) scenario {
	return scenario{
		seed: seed, machine: machine{roundTrip: roundTrip, sync: time.Millisecond, rate: fastLimit * 2500},
		merchants: 100, even: true, recordBytes: 2500, phases: phases,
	}
}

const fastLimit = 68_000.0

func TestADistantClusterFindsItsCapacityInSeconds(t *testing.T) {
	for name, roundTrip := range map[string]time.Duration{"30 ms": 30 * time.Millisecond, "80 ms": 80 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := run(t, fastDisks(20, roundTrip, phase{length: 2 * second, rate: 80_000}, phase{length: 3 * second, rate: 80_000}))
			figure.AtLeast(t, "goodput from the third second", f[1].goodput(), 0.8*fastLimit)
		})
	}
}

func TestADistantClusterUsesMostOfItsBound(t *testing.T) {
	t.Parallel()
	s := fastDisks(21, 80*time.Millisecond, phase{length: 3 * second, rate: 61_000}, phase{length: 5 * second, rate: 61_000})
	s.bound = 10_000
	f := run(t, s)
	figure.AtLeast(t, "the mean backlog", f[1].goodput()*f[1].wait(0.5).Seconds(), 0.62*float64(s.bound))
}

func TestGoodputHoldsAtTheOnsetOnFastDisks(t *testing.T) {
	t.Parallel()
	f := run(t, fastDisks(22, 3*time.Millisecond, phase{length: 2 * second, rate: 52_000}, phase{length: second, rate: 95_000}))
	figure.AtLeast(t, "goodput in the first second", f[1].goodput(), 0.9*fastLimit)
}

func TestAStepWithinCapacityCostsLittle(t *testing.T) {
	t.Parallel()
	f := run(t, fastDisks(29, 3*time.Millisecond, phase{length: 2 * second, rate: 1000}, phase{length: second, rate: 50_000}))
	figure.AtLeast(t, "goodput in the first second", f[1].goodput(), 46_000)
}

func TestNormalLoadSizesTheWindowForASlowDisk(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{
		seed: 23, machine: machine{rate: referenceDisk / 4},
		phases: []phase{{length: 4 * second, rate: 6000}, {length: second, rate: 115_000}, {length: second, rate: 115_000}},
	})
	figure.AtMost(t, "refusals at normal load", f[0].refused, 0)
	// At first a flood cannot be told from a burst, so it gets a burst's room once.
	figure.AtMost(t, "p99 in the flood's first second", f[1].wait(0.99), 300*time.Millisecond)
	figure.AtMost(t, "p99 in its next", f[2].wait(0.99), 115*time.Millisecond)
}

func TestFewAreRefusedTwiceAtTheOnset(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 24, obeysHints: true, phases: []phase{normal, onset}})
	figure.AtMost(t, "refusals on return", f[1].returns-f[1].acceptedOnReturn, 700)
	figure.AtLeast(t, "light first tries", f[1].lightFraction(), 0.96)
}

func TestARestartInARushSettlesAndTheOutboxesDrainSmoothly(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 25, obeysHints: true, phases: []phase{
		steady, {length: 2 * second, rate: 60_000, down: true}, {length: 2 * second, rate: 60_000},
		{length: 3 * second, rate: 60_000}, {length: 4 * second, rate: 5000},
	}})
	figure.AtLeast(t, "goodput just after the restart", f[2].goodput(), 0.92*diskLimit)
	figure.AtLeast(t, "goodput while the outboxes drain", f[4].goodput(), 0.9*diskLimit)
	figure.AtMost(t, "refusals while the outboxes drain", f[4].refused, 100)
}

// The fall in the load passes for a lull, though gateways go on draining their outboxes at the pace.
func TestAHiccupJustAfterARushBringsNoCrowd(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 1, validators: 3, obeysHints: true, phases: []phase{
		{length: 2 * second, rate: 25_000}, {length: 15 * second, rate: 90_000},
		{length: 2 * second, rate: 25_000}, {length: 2 * second, rate: 25_000, stall: 40 * time.Millisecond},
	}})
	figure.AtMost(t, "attempts a second, at their peak", f[3].peakAttempts(), 1.25*diskLimit)
	figure.AtMost(t, "refusals", f[3].refused, 1000)
}

func TestAStallAtNormalLoadIsSoonForgotten(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{
		seed: 26, obeysHints: true,
		phases: []phase{
			normal, {length: second, rate: 25_000, stall: 120 * time.Millisecond},
			{length: 2 * second, rate: 25_000, stall: 600 * time.Millisecond}, normal,
		},
	})
	figure.AtMost(t, "refusals in a short stall", f[1].refused, 0)
	figure.AtLeast(t, "refusals in a long one", f[2].refused, 1)
	figure.AtLeast(t, "goodput around that", together(f[2], f[3]).goodput(), 24_500)
	figure.AtMost(t, "refusals afterwards", f[3].refused, 0)
}

func TestBurstsLeaveTheDiskBusyInARush(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 27, burstEvery: 2, obeysHints: true, phases: []phase{normal, steady, steady}})
	figure.AtLeast(t, "goodput", f[2].goodput(), 0.87*diskLimit)
	figure.AtLeast(t, "light first tries", f[2].lightFraction(), 0.95)
}

func TestLightGatewaysAreFoundAmongVeryMany(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 28, merchants: 1_000_000, obeysHints: true, phases: []phase{{length: second, rate: 25_000}, steady, steady}})
	figure.AtLeast(t, "goodput", f[2].goodput(), 0.94*diskLimit)
	figure.AtLeast(t, "light first tries", f[2].lightFraction(), 0.96)
}

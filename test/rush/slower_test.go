package rush

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

func syncsOf(length time.Duration) func([]machine) {
	return everyDisk(func(m *machine) { m.sync = length })
}

func TestALightLoadIsTakenOnceSyncsHaveBecomeVerySlow(t *testing.T) {
	for _, sync := range []time.Duration{500 * time.Millisecond, second, 2 * second} {
		t.Run(sync.String(), func(t *testing.T) {
			t.Parallel()
			const rate = 500
			f := run(t, scenario{seed: 44, validators: 3, merchants: 250, even: true, obeysHints: true, phases: []phase{
				{length: 10 * second, rate: rate}, {length: 40 * second, rate: rate, change: syncsOf(sync)}, {length: 20 * second, rate: rate},
			}})
			figure.AtLeast(t, "commits a second", float64(len(f[2].waits))/f[2].seconds, 0.9*rate)
		})
	}
}

func TestLargeWritesAreTakenOnceSyncsHaveBecomeSlow(t *testing.T) {
	for _, sync := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond, second} {
		for _, bytes := range []int{4000, 16_000, 64_000} {
			t.Run(fmt.Sprintf("%v, %d bytes", sync, bytes), func(t *testing.T) {
				t.Parallel()
				const rate = 10
				f := run(t, scenario{seed: 46, validators: 3, merchants: 250, even: true, recordBytes: bytes, phases: []phase{
					{length: 8 * second, rate: rate}, {length: 22 * second, rate: rate, change: syncsOf(sync)}, {length: 20 * second, rate: rate},
				}})
				figure.AtMost(t, "writes refused a second", float64(f[2].refused)/f[2].seconds, 0.02*rate)
			})
		}
	}
}

func TestNothingHoldsWritesThatFitOnSyncsOfASecond(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const rate = 10
			f := run(t, scenario{seed: seed, validators: 3, merchants: 250, even: true, recordBytes: 64_000, phases: []phase{
				{length: 8 * second, rate: rate}, {length: 32 * second, rate: rate, change: syncsOf(second)}, {length: 120 * second, rate: rate},
			}})
			figure.AtMost(t, "the longest wait", f[2].wait(1), 2500*time.Millisecond)
		})
	}
}

func TestWaitsShortenSoonAfterSyncsRecoverInSteps(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const rate = 6000
			f := run(t, scenario{
				seed: seed, validators: 3, machine: machine{rate: 2 << 20, sync: 700 * time.Millisecond}, merchants: 100, even: true, obeysHints: true, recordBytes: 600,
				phases: []phase{
					{length: 20 * second, rate: rate}, {length: 15 * second, rate: rate, change: syncsOf(150 * time.Millisecond)},
					{length: 9 * second, rate: rate, change: syncsOf(2 * time.Millisecond)}, {length: 8 * second, rate: rate},
				},
			})
			figure.AtMost(t, "the median wait", f[3].wait(0.5), 200*time.Millisecond)
		})
	}
}

func TestARushResumesSoonAfterVerySlowSyncsEnd(t *testing.T) {
	for _, slowFor := range []time.Duration{20 * second, 60 * second} {
		t.Run(slowFor.String(), func(t *testing.T) {
			t.Parallel()
			const rate = 2000
			f := run(t, scenario{
				seed: 45, validators: 3, machine: machine{rate: 1 << 20}, merchants: 40, even: true, obeysHints: true, recordBytes: 1000,
				phases: []phase{
					{length: 10 * second, rate: rate}, {length: slowFor, rate: rate, change: syncsOf(2 * second)},
					{length: 4 * second, rate: rate, change: syncsOf(2 * time.Millisecond)}, {length: second, rate: rate},
				},
			})
			// A sync that had begun takes up to two of those seconds.
			figure.AtLeast(t, "goodput in the fifth second", f[3].goodput(), 0.8*f[0].goodput())
		})
	}
}

func TestLightGatewaysAreServedAsDisksSlowInARush(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := run(t, scenario{
				seed: seed, validators: 3, machine: machine{rate: 2 << 20}, merchants: 60, even: true, recordBytes: 1000, rogues: 70, roguesObey: true,
				phases: []phase{{length: 14 * second, rate: 60, rogueRate: 6000}, {length: 3 * second, rate: 60, rogueRate: 6000, change: diskRate(1 << 19)}},
			})
			figure.AtLeast(t, "light first tries", f[1].lightFraction(), 0.98)
			figure.AtMost(t, "p99", f[1].wait(0.99), 700*time.Millisecond)
		})
	}
}

// At the short wait both disks commit about as much, so capacity shows no change.
func TestSlowerSyncsOnAFasterDiskAreNoticed(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const rate, diskRate = 1500, 1.5 * (1 << 20)
			change := everyDisk(func(m *machine) { m.sync, m.rate = 15*time.Millisecond, diskRate })
			f := run(t, scenario{
				seed: seed, validators: 3, machine: machine{rate: 1 << 20}, merchants: 40, even: true, obeysHints: true, recordBytes: 1900,
				phases: []phase{{length: 15 * second, rate: rate}, {length: 7 * second, rate: rate, change: change}, {length: 5 * second, rate: rate}},
			})
			figure.AtLeast(t, "bytes a second", f[2].byteRate(), 0.75*diskRate)
		})
	}
}

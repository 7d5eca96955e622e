package rush

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

// A crowded host stops every disk now and then. This is the load of the test of shared proxies in test/faults.
func TestLightGatewaysQueueThroughAStallOfHalfASecond(t *testing.T) {
	for stall := 100 * time.Millisecond; stall <= 500*time.Millisecond; stall += 100 * time.Millisecond {
		for seed := uint64(40); seed < 45; seed++ {
			t.Run(fmt.Sprint(stall, "/", seed), func(t *testing.T) {
				t.Parallel()
				calm, flood := phase{length: 5 * second, rate: 600}, phase{length: 5 * second, rate: 600, rogueRate: 2000}
				stalled := func(p phase) phase { p.stall = stall; return p }
				f := run(t, scenario{
					seed: seed, recordBytes: 500, machine: machine{rate: tinyDisk, sync: 10 * time.Millisecond}, even: true, rogues: 1,
					phases: []phase{calm, stalled(calm), flood, stalled(flood)},
				})
				figure.AtMost(t, "refusals under capacity", together(f[:2]...).refused, 0)
				figure.AtLeast(t, "the merchants' first tries in the flood", f[3].lightFraction(), 0.995)
			})
		}
	}
}

func TestAStallOfHalfASecondRefusesNothingAtNormalLoad(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 45, obeysHints: true, phases: []phase{normal, {length: 3 * second, rate: 25_000, stall: 500 * time.Millisecond}, normal}})
	figure.AtMost(t, "refusals", together(f...).refused, 0)
	figure.AtMost(t, "the longest wait", f[1].wait(1), timeout)
	figure.AtMost(t, "p99 afterwards", f[2].wait(0.99), 25*time.Millisecond)
}

package rush

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

// The room for a stall and that for a burst must not add up.
func TestAStallAsARushBeginsGivesRefusalsAndNoTimeouts(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := run(t, scenario{seed: seed, validators: 3, machine: machine{rate: 2 << 20}, merchants: 500, batch: 5, phases: []phase{
				{length: 4 * second, rate: 4000}, {length: 3 * second, rate: 24_000, stall: 450 * time.Millisecond, frozen: true},
			}})
			figure.AtMost(t, "the longest wait", f[1].wait(1), timeout)
		})
	}
}

func TestARushOnVerySlowSyncsGivesRefusalsAndNoTimeouts(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			light, rush := phase{length: 12 * second, rate: 5, change: syncsOf(1500 * time.Millisecond)}, phase{length: 30 * second, rate: 5, rogueRate: 1000}
			f := run(t, scenario{
				seed: seed, validators: 3, machine: machine{rate: 100 << 10}, merchants: 10, even: true, rogues: 20, rogueBytes: 600, roguesObey: true,
				phases: []phase{light, rush, rush},
			})
			figure.AtMost(t, "timeouts", f[2].unknown, 0)
			figure.AtLeast(t, "refusals", f[1].refused-f[1].unknown, 1)
		})
	}
}

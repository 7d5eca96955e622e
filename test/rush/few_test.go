//go:build extras

package rush

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

func TestFewGatewaysKeepTheDisksBusy(t *testing.T) {
	last := []phase{normal, {length: 2 * second, rate: 25_000, rogueRate: 60_000}, {length: 3 * second, rate: 25_000, rogueRate: 1000}}
	rush := []phase{normal, onset, steady}
	for name, s := range map[string]scenario{
		"one left with an outbox": {rogues: 1, roguesObey: true, phases: last},
		"one":                     {merchants: 1, phases: rush},
		"three":                   {merchants: 3, even: true, phases: rush},
		"eight":                   {merchants: 8, even: true, phases: rush},
		"200":                     {merchants: 200, phases: rush},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.seed, s.obeysHints = 41, true
			f := run(t, s)
			figure.AtLeast(t, "goodput at the onset", f[1].goodput(), 0.9*diskLimit)
			figure.AtLeast(t, "goodput", f[2].goodput(), 0.94*diskLimit)
			figure.AtMost(t, "p99", f[2].wait(0.99), 100*time.Millisecond)
		})
	}
}

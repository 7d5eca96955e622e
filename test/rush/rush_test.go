package rush

import (
	"os"
	"runtime/debug"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

var (
	normal = phase{length: 2 * second, rate: 25_000}
	onset  = phase{length: 2 * second, rate: 90_000}
	steady = phase{length: 4 * second, rate: 90_000}
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // a run makes much garbage and keeps little
	os.Exit(m.Run())
}

func TestRushRunsNearTheDiskLimitAndServesLightGateways(t *testing.T) {
	for name, s := range map[string]scenario{
		"hints ignored": {seed: 1},
		"hints obeyed":  {seed: 2, obeysHints: true},
		"one ingress":   {seed: 3, oneIngress: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.phases = []phase{normal, onset, steady}
			f := run(t, s)
			figure.AtMost(t, "refusals at normal load", f[0].refused, 0)
			figure.AtMost(t, "p99 at normal load", f[0].wait(0.99), 25*time.Millisecond)
			figure.AtLeast(t, "light first tries at the onset", f[1].lightFraction(), 0.85)
			figure.AtMost(t, "p99 at the onset", f[1].wait(0.99), 110*time.Millisecond)
			figure.AtLeast(t, "goodput", f[2].goodput(), 0.94*diskLimit)
			figure.AtMost(t, "p99", f[2].wait(0.99), 100*time.Millisecond)
			figure.AtLeast(t, "light first tries", f[2].lightFraction(), 0.99)
		})
	}
}

// The gateways' reports of their outboxes play no part in this.
func TestARushResumesSmoothlyAfterALull(t *testing.T) {
	t.Parallel()
	rush := phase{length: second, rate: 90_000}
	lull := phase{length: 4 * second, rate: 90_000, unreachable: true}
	f := run(t, scenario{seed: 15, obeysHints: true, phases: []phase{normal, steady, lull, rush, rush}})
	figure.AtMost(t, "attempts a second, at the peak", f[3].peakAttempts(), 115_000)
	figure.AtMost(t, "p99 in the first second", f[3].wait(0.99), 150*time.Millisecond)
	figure.AtLeast(t, "goodput in the next", f[4].goodput(), 0.95*f[1].goodput())
}

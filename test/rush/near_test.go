//go:build extras

package rush

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/lab/figure"
)

// hiccups holds up every commit for about 25 ms, three times a second, as a busy leader does.
func hiccups(tr *traffic) {
	random := rand.New(rand.NewPCG(tr.seed, 5))
	var next func()
	next = func() {
		tr.stoppedUntil = tr.now + seconds(min(0.025*random.ExpFloat64(), 0.12))
		tr.after(seconds(0.1+0.2*random.ExpFloat64()), next)
	}
	next()
}

// Near capacity only the heaviest few gateways hold a backlog, and each hiccup pauses them. If
// the pace rises while they are away, they come back with a burst, and are paused again.
func TestABacklogDrainsSteadilyNearCapacity(t *testing.T) {
	for _, rate := range []float64{43_000, 46_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			noisy := throttled
			noisy.jitter = 4 * time.Millisecond
			f := run(t, scenario{seed: 50, machine: noisy, obeysHints: true, watch: hiccups, phases: []phase{
				normal, {length: 4 * second, rate: rate}, {length: 3 * second, rate: 1.4 * rate},
				{length: 2 * second, rate: rate}, {length: 15 * second, rate: rate},
			}})
			figure.AtMost(t, "attempts a second, at the peak", f[4].peakAttempts(), 1.3*diskLimit)
			figure.AtMost(t, "p99", f[4].wait(0.99), 150*time.Millisecond)
			figure.AtLeast(t, "goodput", f[4].goodput(), 0.96*diskLimit)
		})
	}
}

// Such a load never fits so badly as to show overload by itself, so the queue must.
func TestALoadJustOverCapacityIsPacedBeforeTheQueueIsLong(t *testing.T) {
	t.Parallel()
	under, over := phase{length: 4 * second, rate: 40_000}, phase{length: 2 * second, rate: 47_000}
	f := run(t, scenario{seed: 51, obeysHints: true, phases: []phase{normal, under, over, under, over}})
	figure.AtMost(t, "p99", together(f[1:]...).wait(0.99), 100*time.Millisecond)
}

func TestBurstsLeaveAThrottledDiskBusyInARush(t *testing.T) {
	t.Parallel()
	f := run(t, scenario{seed: 52, machine: throttled, burstEvery: 2, obeysHints: true, phases: []phase{steadyNormal, steady, {length: 8 * second, rate: 90_000}}})
	figure.AtLeast(t, "goodput", f[2].goodput(), 0.9*diskLimit)
	figure.AtLeast(t, "light first tries", f[2].lightFraction(), 0.95)
}

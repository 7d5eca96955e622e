//go:build extras

package rush

import (
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/internal/lab/figure"
)

// The controller was tuned on seeds below 1,000. Keep the others for judging it.
var (
	firstEnvironment = flag.Uint64("first", 1, "the seed of the first environment")
	environments     = flag.Int("environments", 20, "how many environments to draw")
)

// point is what one run achieved.
type point struct {
	byteRate float64
	p99      time.Duration
}

func pointOf(phases []*figures) point {
	f := together(phases[firstScored:]...)
	return point{f.byteRate(), f.wait(0.99)}
}

// frontier runs fixed windows from a few writes up to where waits pass the timeout.
func frontier(s scenario) (points []point) {
	for window := 4 * float64(s.recordBytes); window < 128<<20; window *= 1.5 {
		p := pointOf(playFixed(s, int(window)))
		if points = append(points, p); p.p99 > 2*timeout {
			break
		}
	}
	return points
}

// bestWithin is the most that a fixed window commits at a p99. Between two windows
// it interpolates, and below the quickest it takes that one.
func bestWithin(points []point, p99 time.Duration) (best float64) {
	p99 = max(p99, slices.MinFunc(points, func(a, b point) int { return int(a.p99 - b.p99) }).p99)
	for i, p := range points {
		if p.p99 > p99 {
			continue
		}
		best = max(best, p.byteRate)
		if next := points[min(i+1, len(points)-1)]; next.p99 > p99 {
			best = max(best, p.byteRate+(next.byteRate-p.byteRate)*float64(p99-p.p99)/float64(next.p99-p.p99))
		}
	}
	return best
}

// score compares the controller with the best fixed window at the same p99. A
// timid controller could do well at that, so it is also compared with the best
// at any wait within the timeout.
type score struct{ atSameWait, atAnyWait float64 }

func TestTheControllerMatchesTheBestFixedWindow(t *testing.T) {
	t.Parallel()
	scores := make([]score, *environments)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range scores {
		runs.Go(func() error {
			e := drawEnvironment(*firstEnvironment + uint64(i))
			phases, points := play(t, e.scenario), frontier(e.scenario)
			got := pointOf(phases)
			scores[i] = score{got.byteRate / bestWithin(points, got.p99), got.byteRate / bestWithin(points, time.Hour)}
			t.Logf("seed %4d: %.3f, of any %.3f, p99 %4d ms, light %.3f, refused at normal load %d: %s", e.seed, scores[i].atSameWait, scores[i].atAnyWait,
				got.p99.Milliseconds(), together(phases[firstScored:]...).lightFraction(), phases[0].refused, e.about)
			return nil
		})
	}
	must(t, runs.Wait())

	var same, anyWait []float64
	for _, s := range scores {
		same, anyWait = append(same, s.atSameWait), append(anyWait, s.atAnyWait)
	}
	slices.Sort(same)
	slices.Sort(anyWait)
	fifth, median := len(scores)/20, len(scores)/2
	t.Logf("worst, fifth percentile and median: at the same p99 %.3f %.3f %.3f; at any %.3f %.3f %.3f",
		same[0], same[fifth], same[median], anyWait[0], anyWait[fifth], anyWait[median])
	figure.AtLeast(t, "the worst score", same[0], 0.75)
	figure.AtLeast(t, "the score that 95% reach", same[fifth], 0.9)
	figure.AtLeast(t, "the worst goodput against any window's", anyWait[0], 0.5)
}

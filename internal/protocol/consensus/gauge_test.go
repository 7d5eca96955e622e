package consensus

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/protocol/flow"
)

const mib = 1 << 20

// gauged is a disk on a line, whose every sync takes what a steady load brought during the last.
type gauged struct {
	Gauge
	now        time.Time
	bare, last time.Duration
	rate       float64
	// pause is added to each sync, if it is set.
	pause func() time.Duration
	bares time.Duration // spent on bare syncs
}

func (g *gauged) sync(bytes int) time.Duration {
	g.Start(g.now, bytes)
	took := g.bare + flow.Duration(float64(bytes)/g.rate)
	if g.pause != nil {
		took += g.pause()
	}
	g.now = g.now.Add(took)
	g.Finish(g.now)
	return took
}

// run offers so many bytes a second, but never has over 50 ms of the disk's rate waiting.
func (g *gauged) run(load float64, length time.Duration) flow.Disk {
	for end := g.now.Add(length); g.now.Before(end); {
		if g.BareIsDue(g.now) {
			g.bares += g.sync(0)
		}
		g.last = g.sync(1000 + int(min(load*g.last.Seconds(), g.rate/20)))
	}
	return g.Disk(g.now)
}

func newGauged(bare time.Duration, rate float64) *gauged {
	return &gauged{now: time.Unix(1e9, 0), bare: bare, rate: rate}
}

func (g *gauged) wantMeasured(t *testing.T, d flow.Disk, within float64) {
	t.Helper()
	if math.Abs(d.BareSync.Seconds()/g.bare.Seconds()-1) > within || math.Abs(d.Rate/g.rate-1) > within {
		t.Errorf("a disk of %v and %.0f bytes a second was measured as %+v", g.bare, g.rate, d)
	}
}

func TestAGaugeFollowsADiskThatChangesUnderASteadyLoad(t *testing.T) {
	g := newGauged(2*ms, 10*mib)
	for _, next := range []struct {
		bare time.Duration
		rate float64
	}{{2 * ms, 10 * mib}, {2 * ms, mib}, {30 * ms, mib}, {2 * ms, 100 * mib}, {15 * ms, 150 * mib}, {ms, 5 * mib}} {
		g.bare, g.rate = next.bare, next.rate
		g.wantMeasured(t, g.run(2*g.rate, 6*time.Second), 0.03)
	}
	if g.bares > 36*time.Second/100 {
		t.Errorf("bare syncs took %v of 36 s", g.bares)
	}
}

func TestPausesPassNeitherForASlowDiskNorForAThrottle(t *testing.T) {
	random, g := rand.New(rand.NewPCG(1, 2)), newGauged(2*ms, 100*mib)
	g.run(2*g.rate, time.Second)
	// About one a second is long enough to be a stall.
	g.pause = func() time.Duration {
		if random.Float64() < 0.012 {
			return 30*ms + time.Duration(random.Int64N(int64(50*ms)))
		}
		return 0
	}
	for range 30 {
		d := g.run(0.8*g.rate, time.Second)
		if g.wantMeasured(t, d, 0.05); d.Gap > 0 || d.Cap > 0 {
			t.Fatalf("it found a throttle: %+v", d)
		}
	}
}

func TestOtherFilesSyncsDoNotLowerTheRateOfSlowSyncs(t *testing.T) {
	g := newGauged(2*ms, 10*mib)
	g.run(2*g.rate, time.Second)
	g.bare = time.Second
	g.run(mib/2, 10*time.Second)
	g.pause = func() time.Duration { return time.Second }
	for range 3 {
		g.sync(mib / 2)
	}
	if d := g.Disk(g.now); d.Rate < 0.9*g.rate {
		t.Errorf("the disk was measured as %+v", d)
	}
}

func TestALargeSyncThatAThrottleHoldsShowsItsRate(t *testing.T) {
	g := newGauged(ms, 1000*mib)
	g.run(5*mib, 2*time.Second)
	g.sync(mib)
	g.rate = 10 * mib
	g.sync(4 * mib)
	g.rate = 1000 * mib
	if d := g.run(5*mib, time.Second); d.Rate < 9*mib || d.Rate > 12*mib {
		t.Errorf("a cap of 10 MiB/s was measured as %+v", d)
	}
}

func TestAThrottlesStallsAreNotTakenForTheCostOfASync(t *testing.T) {
	g, nth := newGauged(ms, 1000*mib), 0
	g.pause = func() time.Duration {
		nth++
		return []time.Duration{97 * ms, 0, 0}[nth%3]
	}
	for range 100 {
		if d := g.run(mib, time.Second/4); d.BareSync > 2*ms {
			t.Fatalf("after %d syncs the disk was measured as %+v", nth, d)
		}
	}
}

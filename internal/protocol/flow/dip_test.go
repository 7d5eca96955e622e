package flow

import (
	"math"
	"testing"
	"time"
)

// A dip delays the writes of about 0.2 s, so one a minute would set the p99.9.
func TestDipsAreRareUnlessOneCouldShortenTheWait(t *testing.T) {
	for sync, want := range map[time.Duration][2]int{2 * ms: {1, 2}, 25 * ms: {7, 9}} {
		s := newScript(t, sync, 10*mib)
		s.offer(20*mib, 20*second)
		dips := 0
		for range 400 {
			last := s.dip.began
			if s.offer(20*mib, second); s.dip.began != last {
				dips++
			}
		}
		between(s, "the dips in 400 s, with syncs of "+sync.String(), dips, want[0], want[1])
	}
}

func TestADipMendsALowWordFromTheLeadersDiskButNotMuch(t *testing.T) {
	const own = 0.010
	for found, want := range map[float64]float64{0.009: own, 0.012: 0.012, 0.030: dipChange * own} {
		c := capacity{target: DefaultTarget.Seconds(), fixed: 0.002}
		d := dip{testing: true, own: ownDisk{emptySync: own}}
		if d.conclude(time.Unix(1e9, 0), found, found, &c); math.Abs(c.fixed-want) > 1e-9 {
			t.Errorf("a dip that found %v left a fixed delay of %v, want %v", found, c.fixed, want)
		}
	}
}

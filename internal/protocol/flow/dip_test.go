package flow

import (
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

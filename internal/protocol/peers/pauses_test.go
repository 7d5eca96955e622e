package peers

import (
	"testing"
	"time"
)

func TestOnlyThePausesWithinAWaitAreTakenOutOfIt(t *testing.T) {
	const ms = time.Millisecond
	var p Pauses
	now := time.Unix(1e9, 0)
	for _, gap := range []time.Duration{0, 3000 * ms, 50 * ms, 600 * ms, LongestTick, 100 * ms, 25 * ms} {
		now = now.Add(gap)
		p.Tick(now)
	}
	for wait, want := range map[time.Duration]time.Duration{
		0: 0, 20 * ms: 20 * ms, 100 * ms: 25 * ms, 200 * ms: 100 * ms, 800 * ms: 100 * ms, 1000 * ms: 150 * ms, 3000 * ms: 1000 * ms,
	} {
		if got := p.Without(now, wait); got != want {
			t.Errorf("of a wait of %v, %v were left, want %v", wait, got, want)
		}
	}
}

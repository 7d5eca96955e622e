package consensus

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlySyncsThatFollowALineShowWhatAnEmptyOneTakes(t *testing.T) {
	const ms, bytesPerSecond = time.Millisecond, 1 << 20
	for name, c := range map[string]struct {
		seconds     func(nth int, bytes float64) float64
		least, most time.Duration
	}{
		"slow syncs":  {func(_ int, bytes float64) float64 { return 0.015 + bytes/bytesPerSecond }, 14 * ms, 16 * ms},
		"a slow rate": {func(_ int, bytes float64) float64 { return 0.002 + 2*bytes/bytesPerSecond }, ms, 3 * ms},
		"a throttle":  {func(nth int, _ float64) float64 { return []float64{0.001, 0.001, 0.098}[nth%3] }, 0, 0},
	} {
		var cost syncCost
		random := rand.New(rand.NewPCG(1, 2))
		for nth := range 100 {
			bytes := 20_000 + 20_000*random.Float64()
			seconds := c.seconds(nth, bytes)
			cost.add(seconds, bytes, seconds)
		}
		if got := cost.empty(); got < c.least || got > c.most {
			t.Errorf("%s: an empty sync seems to take %v, want %v to %v", name, got, c.least, c.most)
		}
	}
}

package limits

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAReaderWaitsOnlyBrieflyAndOnlyForOneJustBehind(t *testing.T) {
	const position = 2 * mostGap
	for name, c := range map[string]struct {
		other       uint64
		turn, waits time.Duration
	}{
		"ahead":       {position + 2*abreast, time.Second, 0},
		"abreast":     {position - abreast, time.Second, 0},
		"just behind": {position - 2*abreast, 5*convoyStep - 1, 5 * convoyStep},
		"stuck":       {position - 2*abreast, time.Second, longestHalt},
		"far behind":  {position - mostGap - 1, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var convoy Convoy
			time.AfterFunc(c.turn, convoy.Join(t.Context(), c.other))
			start := time.Now()
			if convoy.Join(t.Context(), position)(); time.Since(start) != c.waits {
				t.Errorf("with the other %s, it waited %v", name, time.Since(start))
			}
			if time.Sleep(time.Minute); convoy.leads(c.other + 2*abreast) {
				t.Errorf("the other %s is still waited for", name)
			}
		})
	}
}

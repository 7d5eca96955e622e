package httpapi

import (
	"testing"
	"time"
)

func TestRequestsGatherOnlyWhereThatIsCheapAndGainsSomething(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		commit, apart, want time.Duration
	}{
		{commit: 2 * ms, apart: ms / 100, want: 0},
		{commit: 80 * ms, apart: 20 * ms, want: 0},
		{commit: 16 * ms, apart: ms / 4, want: 2 * ms},
		{commit: 900 * ms, apart: ms / 4, want: longestPause},
		{commit: 80 * ms, apart: ms / 20, want: enoughRequests * ms / 20},
	} {
		var g gathering
		now, pause := time.Now(), time.Duration(0)
		for range 1000 {
			g.note(&committed, c.commit)
			g.note(&refused, 0)
			arrivals := max(1, pause/c.apart)
			now = now.Add(arrivals * c.apart)
			pause = g.pause(int(arrivals), now)
		}
		if (pause - c.want).Abs() > c.want/20 {
			t.Errorf("with commits of %v and requests %v apart, the pause is %v, want %v", c.commit, c.apart, pause, c.want)
		}
	}
}

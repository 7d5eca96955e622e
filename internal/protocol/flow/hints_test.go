package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// The clients of release 0.2.0 put no other limit on that wait.
func TestTheHintForLookupsCanBeDoubledSixTimes(t *testing.T) {
	if longest := 64 * time.Duration(Refusal(api.LookupsBusy).RetryAfterMS) * time.Millisecond; longest > 8*time.Second {
		t.Errorf("a write may wait for %v", longest)
	}
}

// A small bound refuses a lone sender after every few round trips, while the disks are idle.
func TestOnlyACrowdIsSpreadOutWhileTheClusterHasRoom(t *testing.T) {
	g, now := NewGate(rand.New(rand.NewPCG(1, 2))), time.Now()
	g.Set(now, Figures{Turnaround: 300 * time.Millisecond, WriteBytes: 250}, Credit{Rate: 10e6})
	longest := func(refusals int, apart time.Duration) (ms int64) {
		for i := range refusals {
			now = now.Add(apart)
			g.Advance(now)
			ms = max(ms, g.Refuse(api.OverCapacity, uint32(i), 250).RetryAfterMS)
		}
		return ms
	}
	if alone, crowd := longest(100, 20*time.Millisecond), longest(1000, 0); alone > 10 || crowd < 200 {
		t.Errorf("a lone sender waits up to %d ms, and a crowd up to %d", alone, crowd)
	}
}

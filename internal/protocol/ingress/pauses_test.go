package ingress

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

const sessionTimeout = 400 * time.Millisecond

func (r *rig) turnAfter(gap time.Duration) {
	r.now = r.now.Add(gap)
	r.Advance(r.now, Situation{Leader: Leader{Name: "a", Term: 1}, Reason: api.NoLeader, Timeout: sessionTimeout})
}

func TestAPauseOfItsOwnProcessEndsNoSession(t *testing.T) {
	r := newRig(t, 10)
	for i := range uint64(10) { // together far more than one silence is excused
		result := r.write(nil)
		r.turnAfter(Tick)
		r.turnAfter(600 * time.Millisecond)
		r.give(&wire.Receipt{First: i, Count: 1, Position: i + 1})
		want(t, result, api.Committed, "")
	}
}

func TestPausesHideADeadSessionOnlyBriefly(t *testing.T) {
	for _, c := range []struct{ gap, limit time.Duration }{
		{Tick, sessionTimeout + Tick}, // only the loop has stalled
		{90 * time.Millisecond, WriteTimeout / 2},
		{3 * time.Second, 3 * time.Second},
	} {
		r := newRig(t, 10)
		began, result := r.now, r.write(nil)
		for r.turnAfter(0); result.Outcome == "" && r.now.Sub(began) < c.limit; {
			r.turnAfter(c.gap)
		}
		if result.Reason != api.LeaderLost {
			t.Errorf("with a turn every %v, a write had the answer %+v after %v", c.gap, *result, c.limit)
		}
	}
}

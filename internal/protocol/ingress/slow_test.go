package ingress

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestCommitsSaySlowOnlyAtTheClearlySlowestOfARegion(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name          string
		everyThird    time.Duration // the others take 40 ms
		neighbours    []time.Duration
		crowded, slow bool
	}{
		{"with pauses", 150 * ms, []time.Duration{40 * ms, 45 * ms}, false, true},
		{"a little slower", 45 * ms, []time.Duration{36 * ms, 40 * ms}, false, false},
		{"another is slower still", 150 * ms, []time.Duration{10 * ms, 160 * ms}, false, false},
		{"the others take no writes", 150 * ms, []time.Duration{0, 0}, false, false},
		{"a crowded leader", 40 * ms, []time.Duration{45 * ms, 45 * ms}, true, true},
		{"a crowded leader beside a slow one", 40 * ms, []time.Duration{45 * ms, 130 * ms}, true, false},
		{"a crowded leader with one neighbour", 40 * ms, []time.Duration{45 * ms}, true, false},
	} {
		r, situation := newRig(t, 1000), Situation{Leader: Leader{Name: "a", Term: 1}, Timeout: time.Hour, Crowded: c.crowded}
		for _, wait := range c.neighbours {
			situation.Neighbours.Add(wait, wait > 100*ms)
		}
		commit := func(wait time.Duration) *api.Result {
			result := r.write(nil)
			r.Advance(r.now, situation)
			r.now = r.now.Add(wait)
			r.give(&wire.Receipt{First: uint64(r.nextID - 1), Count: 1, Position: uint64(r.nextID)})
			want(t, result, api.Committed, "")
			r.Advance(r.now, situation)
			return result
		}
		for i := range 30 {
			commit(40 * ms)
			commit(40 * ms)
			if commit(c.everyThird).Slow && i < 10 && !c.crowded {
				t.Errorf("%s: it is slow after a few writes", c.name)
			}
		}
		if got := commit(40 * ms).Slow; got != c.slow {
			t.Errorf("%s: slow is %v", c.name, got)
		}
		r.now, situation.Crowded = r.now.Add(waitLife), false
		if commit(40 * ms).Slow {
			t.Errorf("%s: it is still slow, long after its last write", c.name)
		}
	}
}

func TestAValidatorThatWasLeftInAStallDoesNotStaySlow(t *testing.T) {
	var w waits
	now := time.Unix(1e9, 0)
	run := func(length, own, neighbours time.Duration) {
		var others Neighbours
		others.Add(neighbours, false)
		for end := now.Add(length); now.Before(end); now = now.Add(10 * time.Millisecond) {
			if w.judge(now, others, false); own > 0 {
				w.note(now, own)
			}
		}
	}
	if run(2*time.Second, 500*time.Millisecond, 400*time.Millisecond); !w.slow {
		t.Fatal("it is not slow in the stall")
	}
	run(2*waitWindow, 0, 400*time.Millisecond)
	for _, rest := range []time.Duration{time.Second, 2 * time.Second} { // after which its gateways try it again
		run(rest, 0, 50*time.Millisecond)
		run(200*time.Millisecond, 50*time.Millisecond, 50*time.Millisecond)
	}
	if w.slow {
		t.Errorf("it is still slow, with a wait of %v", w.mean)
	}
}

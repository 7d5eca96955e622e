package flow

import (
	"testing"
	"time"
)

// linkRig samples a link at every tick.
type linkRig struct {
	Congestion
	now    time.Time
	sample Link
}

func newLinkRig() *linkRig {
	return &linkRig{now: time.Unix(1e9, 0), sample: Link{Leader: "v1", Known: true, Timeout: 400 * time.Millisecond}}
}

// changesAfter returns how long a lag takes to change the verdict, or zero if a minute does not.
func (r *linkRig) changesAfter(lag time.Duration) time.Duration {
	r.sample.Lag = lag
	for before, began := r.congested, r.now; r.now.Sub(began) < time.Minute; r.now = r.now.Add(tick) {
		if r.Observe(r.now, r.sample); r.congested != before {
			return r.now.Sub(began)
		}
	}
	return 0
}

func TestALinkThatRefusingClearsIsTriedLessAndLessOften(t *testing.T) {
	r := newLinkRig()
	for _, want := range []time.Duration{1, 2, 4, 8, 16, 16} {
		if out, back := r.changesAfter(time.Second), r.changesAfter(0); out != congestedAfter || back != want*time.Second {
			t.Fatalf("it left after %v and came back after %v, want %v s", out, back, int(want))
		}
	}
	r.changesAfter(0)
	if r.changesAfter(time.Second); r.changesAfter(0) != leastClear {
		t.Error("a minute of health was not enough to be trusted again")
	}
}

func TestALagNearTheLimitChangesNothing(t *testing.T) {
	r := newLinkRig()
	near := r.sample.Timeout * 3 / 4
	if r.changesAfter(near) != 0 || r.changesAfter(time.Second) == 0 || r.changesAfter(near) != 0 {
		t.Error("the verdict changed without cause")
	}
	r.sample.Leader, r.sample.Known = "", false
	if r.changesAfter(0) != 0 {
		t.Error("a link that broke passed for a clear one")
	}
	r.sample.Leader = "v2"
	if r.Observe(r.now, r.sample); r.congested {
		t.Error("a new leader's link inherited the verdict")
	}
}

func TestAStallOfCommitsClearsNoLink(t *testing.T) {
	r := newLinkRig()
	r.changesAfter(time.Second)
	r.sample.CommitDelay = 3 * time.Second
	if back := r.changesAfter(time.Second); !r.congested {
		t.Errorf("it came back after %v, with the same lag", back)
	}
}

func TestAValidatorThatIsBehindTriesANewLeadersLinkFirst(t *testing.T) {
	r := newLinkRig()
	r.changesAfter(time.Second)
	r.sample.Leader, r.sample.Behind = "v2", true
	if back := r.changesAfter(0); back != leastClear {
		t.Errorf("it came back after %v", back)
	}
}

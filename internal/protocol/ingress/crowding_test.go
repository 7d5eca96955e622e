package ingress

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// crowd offers writes at a pace while requests wait for a core, and commits those
// accepted. It returns the part refused, and the last fullness reported.
func (r *rig) crowd(span, gap, wait time.Duration) (refused float64, fullness float32) {
	r.CoreWait = func() time.Duration { return wait }
	for range span / gap {
		r.nextID, r.sent = 0, nil
		if r.write(nil).Reason == api.OverCapacity {
			refused += float64(gap) / float64(span)
		}
		r.advance(gap)
		for _, m := range r.sent {
			if fullness = m.Forward.Fullness; len(m.Forward.Records) > 0 {
				r.give(&wire.Receipt{First: m.Forward.First, Count: 1, Position: 1})
			}
		}
	}
	return refused, fullness
}

func TestABriefWaitForTheCoresRefusesNothing(t *testing.T) {
	r := newRig(t, 1000)
	if refused, fullness := r.crowd(standingTime*3/4, time.Millisecond, time.Second); refused > 0 || fullness > 0.1 {
		t.Errorf("it refused %v of the writes, and reported a fullness of %v", refused, fullness)
	}
}

func TestCrowdedCoresRefuseAFewWritesAndLowerTheFairRate(t *testing.T) {
	r := newRig(t, 1000)
	if refused, fullness := r.crowd(5*time.Second, time.Millisecond, time.Second); refused < 0.1 || refused > 0.15 || fullness != 1 {
		t.Errorf("it refused %v of the writes, and reported a fullness of %v", refused, fullness)
	}
	if refused, fullness := r.crowd(time.Second, 1100*time.Microsecond, 0); refused > 0.01 || fullness < 0.6 || fullness > 0.75 {
		t.Errorf("with the queue and the refused writes gone, it refused %v and reported %v, which should hold the rate", refused, fullness)
	}
	if _, fullness := r.crowd(time.Second, 5*time.Millisecond, 0); fullness > steadyFullness/2 {
		t.Errorf("at a fifth of the load it reported %v", fullness)
	}
}

func TestRefusalsThatGatewaysIgnoreStopLoweringTheFairRate(t *testing.T) {
	var c crowding
	now := time.Unix(1e9, 0)
	for range 2000 {
		now = now.Add(time.Millisecond)
		c.advance(now, time.Second)
		c.count(100, 30)
	}
	if got := c.fullness(now); got != easedFullness {
		t.Errorf("the fullness is %v", got)
	}
}

func TestAShedGatewayComesBackNoSoonerThanItsPace(t *testing.T) {
	c := crowding{wait: 50 * time.Millisecond}
	for pace, want := range map[float64]time.Duration{0: awayWaits * c.wait, 100: awayWaits * c.wait, 1: time.Second, 0.01: longestAway} {
		if got := c.away(pace); got != want {
			t.Errorf("at a pace of %v it stays away for %v, want %v", pace, got, want)
		}
	}
}

func TestRefusalsDoNotPassForWorkThatTheCoresCanRepeat(t *testing.T) {
	var c crowding
	now := time.Unix(1e9, 0)
	play := func(wait time.Duration, judged, refused int) {
		for range 1000 {
			now = now.Add(time.Millisecond)
			c.advance(now, wait)
			c.count(judged, refused)
		}
	}
	play(time.Second, 100, 50)
	play(0, 75, 0)
	if got := c.fullness(now); got < steadyFullness {
		t.Errorf("with half as many accepted again as when the cores were crowded, the fullness is %v, and the rate would rise", got)
	}
}

package flow

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

func TestAfterAnOutageSharesHoldAndCapacityIsAGuessAgain(t *testing.T) {
	now, last := time.Unix(1e9, 0), &wire.Grant{FairRate: 500, WindowBytes: 10 << 20, TurnaroundMicros: 100_000}
	fresh, heir := New(now, DefaultTarget, 2*ms, Figures{}), New(now, DefaultTarget, 2*ms, FiguresOf(RushOf(last)))
	if f := heir.Figures(); f.FairRate != 500 || f.Window != fresh.Figures().Window || heir.mostQueue() > fresh.mostQueue() {
		t.Errorf("it begins with %+v and a queue of %v, and one with no memory with %+v and %v", f, heir.mostQueue(), fresh.Figures(), fresh.mostQueue())
	}
	if heir.capacity.trial.trustedFor > 0 {
		t.Error("a catch-up would hold the rush to that guess")
	}
}

// heirOf takes the lead from a controller, through its last grant.
func heirOf(now time.Time, c *Controller) *Controller {
	grant := &wire.Grant{}
	c.Fill(grant, &Usage{})
	return New(now, DefaultTarget, 12*ms, FiguresOf(grant))
}

func TestARushThatReturnsAfterAnOutageMayQueueHalfOfTheGuess(t *testing.T) {
	now := time.Unix(1e9, 0)
	c := New(now, DefaultTarget, 12*ms, FiguresOf(RushOf(&wire.Grant{FairRate: 500})))
	if first, second := c.mostQueue(), heirOf(now, c).mostQueue(); max(first, second) > 0.51*guessedQueue || min(first, second) < 0.49*guessedQueue {
		t.Errorf("the first leader lets %.0f bytes queue, and the second %.0f", first, second)
	}
}

func TestAChangeOfLeaderKeepsWhatCommitsHaveEarnedAndNoMore(t *testing.T) {
	now := time.Unix(1e9, 0)
	c := New(now, DefaultTarget, 12*ms, Figures{})
	if heir := heirOf(now, c); heir.mostQueue() > 1.01*c.mostQueue() {
		t.Errorf("with nothing committed, a leader lets %.0f bytes queue, and its heir %.0f", c.mostQueue(), heir.mostQueue())
	}
	c.capacity.earned = 1 << 30
	if heir := heirOf(now, c); heir.mostQueue() < 0.99*c.mostQueue() {
		t.Errorf("after many commits, a leader lets %.0f bytes queue, and its heir only %.0f", c.mostQueue(), heir.mostQueue())
	}
	last := c.Figures()
	last.Safe = 0
	if heir := New(now, DefaultTarget, 12*ms, last); heir.mostQueue() < 0.99*c.mostQueue() {
		t.Errorf("after a leader that does not tell what it has earned, the next lets only %.0f bytes queue", heir.mostQueue())
	}
}

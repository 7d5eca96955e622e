package flow

import (
	"fmt"
	"testing"
	"time"
)

func TestARushThatBeginsUnderSlackFindsTheCapacityAndHasFairShares(t *testing.T) {
	s := newScript(t, 4*ms, 24*mib)
	s.offer(mib, 5*second)
	s.slack = mostSlack
	s.offer(mib, 2*second)
	s.offer(40*mib, 4*second)
	if !s.Figures().OverCapacity() {
		t.Error("no gateway is held to a share")
	}
	held := s.offer(40*mib, 5*second)
	s.slack = 0
	s.offer(40*mib, 3*second)
	between(s, "the part of the goodput that slack leaves", held/s.offer(40*mib, 3*second), 0.75, 0.82)
}

func TestSlackDoesNotKeepTheRateOfDisksThatHaveRecovered(t *testing.T) {
	s := newScript(t, 4*ms, 8*mib)
	s.offer(40*mib, 5*second)
	s.slack, s.rate = mostSlack, 24*mib
	s.offer(40*mib, 65*second)
	between(s, "goodput after a minute", s.offer(40*mib, 5*second), 0.65*s.rate, 0.78*s.rate)
}

func TestASlowStartDoesNotHoldARushThroughACatchUp(t *testing.T) {
	for _, slowFor := range []time.Duration{2 * second, 4 * second, 6 * second, 20 * second} {
		s := newScript(t, 4*ms, 24*mib)
		s.offer(mib, 5*second)
		s.slack, s.rate = mostSlack, 6*mib
		s.offer(40*mib, second)
		s.offer(mib, 7*second) // a lull cuts the first trial short
		s.offer(40*mib, slowFor)
		s.rate = 24 * mib
		s.offer(40*mib, 5*second)
		between(s, fmt.Sprint("goodput after a slow start of ", slowFor), s.offer(40*mib, 5*second), 0.65*s.rate, 0.78*s.rate)
	}
}

// The gauge of a disk behind a cap or a link overstates it whenever slack leaves no queue.
func TestARateThatOnlySeemsHigherCostsOneMoreTrial(t *testing.T) {
	s := newScript(t, 4*ms, 24*mib)
	s.line = 100 * mib
	s.offer(mib, 5*second)
	s.slack = mostSlack
	var suspended time.Duration
	for range 500 {
		if s.offer(40*mib, 100*ms); !s.capacity.holdsBack() {
			suspended += 100 * ms
		}
	}
	between(s, "the time without slack", suspended, Duration(trialLength), Duration(2.1*trialLength))
}

// Under slack the entries are smaller and pack less well, so the disks seem slower.
func TestHandoversUnderSlackKeepTheUsualRate(t *testing.T) {
	s := inARush(t)
	s.offer(20*mib, 3*second)
	s.slack, s.rate = mostSlack, 0.88*s.rate
	s.offer(20*mib, 3*second)
	held := s.offer(20*mib, 3*second)
	next := newScript(t, s.sync, s.rate)
	next.Controller, next.slack = New(next.now, DefaultTarget, s.sync, s.Figures()), s.slack
	between(next, "goodput", next.offer(20*mib, 5*second), 0.95*held, 1.05*held)
}

package pace_test

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
)

func TestAnOrderedSenderKeepsItsPaceUntilCommitsAreLate(t *testing.T) {
	const rate, commitTakes, stallAt = 50_000, 40 * time.Millisecond, 2 * time.Second
	var pacer pace.Pacer
	requests, flying, committed := pace.NewRequests(&pacer, time.Minute), map[time.Duration]pace.Permit{}, 0
	for now := time.Duration(0); now < stallAt+time.Second; now += time.Millisecond {
		if p := flying[now-commitTakes]; p.Writes > 0 && now < stallAt {
			requests.Land(p, commitTakes, true)
			requests.Committed(p, commitTakes)
			for range p.Writes {
				pacer.Answer(now, &api.Result{Outcome: api.Committed, Pace: rate}, 0.5)
			}
			committed += p.Writes
		}
		flying[now], _ = requests.Take(now, 1000, func(int) int { return 1 }, pace.InOrder, 0.5)
	}
	if committed < 0.95*2*rate || pacer.InFlight() > 3000 {
		t.Errorf("%d committed before the stall, and %d are in flight after it", committed, pacer.InFlight())
	}
}

func TestARefusalLeavesAnOrderedSenderMostOfItsWindow(t *testing.T) {
	var pacer pace.Pacer
	requests := pace.NewRequests(&pacer, time.Minute)
	take := func(now time.Duration) pace.Permit {
		p, _ := requests.Take(now, 1000, func(int) int { return 1 }, pace.InOrder, 0.5)
		return p
	}
	first := take(0)
	for range first.Writes - 1 {
		pacer.Answer(0, &api.Result{Outcome: api.Committed}, 0.5)
	}
	requests.Break(0, first, &api.Result{Outcome: api.Refused, RetryAfterMS: 1}, 0.5)
	probe := take(time.Millisecond)
	pacer.Answer(time.Millisecond, &api.Result{Outcome: api.Committed}, 0.5)
	if next := take(time.Millisecond); probe.Writes != 1 || next.Writes != first.Writes*3/4 {
		t.Errorf("it sent %d, %d and %d", first.Writes, probe.Writes, next.Writes)
	}
}

func TestARefusedOrderedSenderKeepsLessInFlightAtTheSamePace(t *testing.T) {
	var pacer pace.Pacer
	requests, now := pace.NewRequests(&pacer, time.Minute), time.Duration(0)
	fill := func() (last pace.Permit) {
		for end := now + time.Second/2; now < end; now += time.Millisecond {
			if p, _ := requests.Take(now, 1000, func(int) int { return 1 }, pace.InOrder, 0.5); p.Writes > 0 {
				last = p
			}
		}
		return last
	}
	requests.Committed(fill(), 100*time.Millisecond)
	pacer.Answer(now, &api.Result{Outcome: api.Committed, Pace: 10_000}, 0.5)
	last, before := fill(), pacer.InFlight()
	requests.Break(now, last, &api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 1, Pace: 10_000}, 0.5)
	for pacer.InFlight() > 0 {
		pacer.Skip()
	}
	if fill(); before < 1000 || pacer.InFlight() > before*9/10 || pacer.InFlight() < before*3/4 {
		t.Errorf("it had %d in flight, and now has %d", before, pacer.InFlight())
	}
}

func TestOnlyALoadedLineHasOrderedRequestsGoOneAtATime(t *testing.T) {
	for load, oneAtATime := range map[int]bool{100 << 10: false, 1 << 20: true} {
		line := pace.NewLine(time.Minute)
		for range 30 {
			line.Land(100<<10, line.Send(100<<10), 50*time.Millisecond, true)
		}
		line.Land(load, line.Send(load), 500*time.Millisecond, true)
		if line.Send(1); line.Fits(1, true) == oneAtATime {
			t.Errorf("after a late answer to %d bytes, one at a time is %t", load, !oneAtATime)
		}
	}
}

package flow

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// door is the script's cores, and the bytes that wait for them.
type door struct {
	rate float64 // bytes a second; zero is no limit
	// unread waits, and saved is what refusals have saved of the next tick's work.
	unread, saved float64
}

func (d *door) read(arrived float64) float64 {
	if d.rate == 0 {
		arrived, d.unread = arrived+d.unread, 0
		return arrived
	}
	// Gateways give up after a second.
	d.unread = min(d.unread+arrived, d.rate)
	read := min(d.unread, d.rate*tick.Seconds()+d.saved)
	d.unread -= read
	return read
}

func (d *door) wait() time.Duration { return duration(d.unread / max(d.rate, 1)) }

func (d *door) report(f *wire.Forward) {
	f.CoreWaitMicros, f.RefusedRequests = d.wait().Microseconds(), uint32(f.StarvedBytes/TypicalWrite)
	d.saved = 0.6 * float64(f.StarvedBytes) // so a refusal is dearer than the controller thinks
}

func shortOfCores(t *testing.T) *script {
	s := newScript(t, 2*time.Millisecond, 50*mib)
	s.door.rate = 4 * mib
	s.offer(2*mib, 2*second)
	return s
}

func TestCoresThatRunOutStayBusyWithAShortQueue(t *testing.T) {
	s := shortOfCores(t)
	s.offer(40*mib, 10*second)
	for range 20 {
		between(s, "goodput", s.offer(40*mib, second), 0.9*s.door.rate, 1.01*s.door.rate)
		between(s, "the wait for a core", s.door.wait(), 0, 2*DefaultTarget)
	}
}

func TestTheLimitFollowsTheCores(t *testing.T) {
	s := shortOfCores(t)
	for _, rate := range []float64{4 * mib, 2 * mib, 8 * mib} {
		s.door.rate = rate
		s.offer(40*mib, 15*second)
		between(s, "goodput", s.offer(40*mib, 5*second), 0.9*rate, 1.01*rate)
	}
	s.door.rate = 0
	s.offer(20*mib, 15*second)
	s.offer(20*mib, second)
	s.wantNobodyLimited()
}

func TestABriefWaitForTheCoresLimitsNobody(t *testing.T) {
	s := shortOfCores(t)
	s.door.unread = s.door.rate / 10
	for range 10 {
		s.offer(2*mib, second/10)
		s.wantNobodyLimited()
	}
}

func TestTheBusiestOfNineLimitsTheClusterUnlessItIsFarWeaker(t *testing.T) {
	for share, want := range map[int64]bool{1000: true, 400: false} {
		now := time.Unix(1e9, 0)
		c := New(now, DefaultTarget, time.Millisecond, Figures{})
		var claims []*Claim
		for range 9 {
			claims = append(claims, new(Claim))
		}
		for range 100 {
			c.OnReport(claims[0], &wire.Forward{WantedBytes: share, CoreWaitMicros: 1e6})
			for _, claim := range claims[1:] {
				c.OnReport(claim, &wire.Forward{WantedBytes: 1000})
			}
			now = now.Add(stepEvery)
			c.Advance(now, Situation{Claims: claims, Weight: 1000})
		}
		if got := c.Figures().OverCapacity(); got != want {
			t.Errorf("when it reads %d bytes for each other's 1000, over capacity is %v", share, got)
		}
	}
}

func TestAFloodOfTheCoresIsOverSoonAfterItEnds(t *testing.T) {
	for _, load := range []float64{0, mib / 2, 1.5 * mib} {
		s := shortOfCores(t)
		s.offer(40*mib, 10*second)
		s.offer(load, 3*second)
		if s.Figures().OverCapacity() {
			t.Errorf("with %v bytes a second, the figures are still %+v", load, s.Figures())
		}
	}
}

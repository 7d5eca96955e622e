package flow

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// intake is the script's cores, and the bytes that wait for them.
type intake struct {
	rate float64 // bytes a second; zero is no limit
	// unread waits, and saved is what refusals have saved of the next tick's work.
	unread, saved float64
}

func (d *intake) read(arrived float64) float64 {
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

func (d *intake) wait() time.Duration { return Duration(d.unread / max(d.rate, 1)) }

func (d *intake) report(f *wire.Forward) {
	f.CoreWaitMicros, f.RefusedRequests = d.wait().Microseconds(), uint32(f.StarvedBytes/TypicalWrite)
	d.saved = 0.6 * float64(f.StarvedBytes) // so a refusal is dearer than the controller thinks
}

func shortOfCores(t *testing.T) *script {
	s := newScript(t, 2*time.Millisecond, 50*mib)
	s.intake.rate = 4 * mib
	s.offer(2*mib, 2*second)
	return s
}

func TestCoresThatRunOutStayBusyWithAShortQueue(t *testing.T) {
	s := shortOfCores(t)
	s.offer(40*mib, 10*second)
	for range 20 {
		between(s, "goodput", s.offer(40*mib, second), 0.9*s.intake.rate, 1.01*s.intake.rate)
		between(s, "the wait for a core", s.intake.wait(), 0, 2*DefaultTarget)
	}
}

func TestTheLimitFollowsTheCores(t *testing.T) {
	s := shortOfCores(t)
	for _, rate := range []float64{4 * mib, 2 * mib, 8 * mib} {
		s.intake.rate = rate
		s.offer(40*mib, 15*second)
		between(s, "goodput", s.offer(40*mib, 5*second), 0.9*rate, 1.01*rate)
	}
	s.intake.rate = 0
	s.offer(20*mib, 15*second)
	s.offer(20*mib, second)
	s.wantNobodyLimited()
}

func TestABriefWaitForTheCoresLimitsNobody(t *testing.T) {
	s := shortOfCores(t)
	s.intake.unread = s.intake.rate / 10
	for range 10 {
		s.offer(2*mib, second/10)
		s.wantNobodyLimited()
	}
}

func TestTheBusiestOfNineLimitsTheClusterUnlessItIsFarWeaker(t *testing.T) {
	for share, want := range map[int64]bool{1000: true, 400: false} {
		now := time.Unix(1e9, 0)
		c := New(now, DefaultTarget, time.Millisecond, Figures{})
		var usages []*Usage
		for range 9 {
			usages = append(usages, new(Usage))
		}
		for range 100 {
			c.OnReport(usages[0], &wire.Forward{WantedBytes: share, CoreWaitMicros: 1e6})
			for _, usage := range usages[1:] {
				c.OnReport(usage, &wire.Forward{WantedBytes: 1000})
			}
			now = now.Add(stepEvery)
			c.Advance(now, Situation{Usages: usages, Weight: 1000})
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

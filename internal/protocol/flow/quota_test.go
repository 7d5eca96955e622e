package flow

import "testing"

func TestSlackIsAPartOfTheCapHoweverLowTheLastLeaderHadGone(t *testing.T) {
	s := newScript(t, ms, 1000*mib)
	s.trip, s.knownTrip, s.slack = 30*ms, 30*ms, mostSlack
	s.Controller = New(s.now, DefaultTarget, ms, Figures{Window: 6 * mib, Turnaround: 100 * ms, FairRate: 0.06 * mib, Quota: 125 * mib})
	s.offer(280*mib, 2000*ms)
	between(s, "the part of the cap's rate", s.offer(280*mib, 2000*ms)/(quotaUsed*125*mib), 0.75, 0.8)
	between(s, "the cap that it hands on", s.Figures().Quota, 125*mib, 125*mib)
}

// A real throttle can stall too briefly for any voter to measure it, and its line stays that of the device behind it.
func TestARushIsHeldUnderACapThatShowsOnlyInTheDisksDelay(t *testing.T) {
	const realCap = 125 * mib
	for name, shown := range map[string]float64{"unmeasured": 0, "measured too high": 1.15 * realCap} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, ms, realCap)
			s.trip, s.knownTrip, s.line = 30*ms, 30*ms, 4*realCap
			s.capacity.quota.stored = shown
			s.offer(280*mib, 8*second)
			between(s, "the part of the cap", s.offer(280*mib, 20*second)/realCap, 0.85, 0.96)
			between(s, "the longest wait", s.longestWait, 0, s.trip+45*ms)
		})
	}
}

func TestSlackIsNotTakenTwiceAfterAHandover(t *testing.T) {
	s := inARush(t)
	s.slack = mostSlack
	s.offer(20*mib, 5*second)
	held := s.offer(20*mib, 3*second)
	next := newScript(t, s.sync, s.rate)
	next.Controller, next.slack = New(next.now, DefaultTarget, s.sync, s.Figures()), s.slack
	between(next, "goodput", next.offer(20*mib, 5*second), 0.95*held, 1.05*held)
}

func TestSlowSyncsAreNotTakenForACap(t *testing.T) {
	s := newScript(t, 40*ms, 200*mib)
	s.trip, s.knownTrip = 30*ms, 30*ms
	s.offer(50*mib, 10*second)
	between(s, "the cap", s.Figures().Quota, 0, 0)
	s.offer(400*mib, 5*second)
	between(s, "goodput", s.offer(400*mib, 5*second), 0.7*s.rate, s.rate)
}

func TestTheNextLeaderKeepsToTheCapUnlessTheVotersShowAnother(t *testing.T) {
	for shown, want := range map[float64]float64{0: 125 * mib, 125 * mib: 125 * mib, 60 * mib: 60 * mib, 250 * mib: 250 * mib} {
		s := newScript(t, ms, 1000*mib)
		s.Controller = New(s.now, DefaultTarget, ms, Figures{Window: 10 * mib, Turnaround: 100 * ms, FairRate: mib, Packed: 0.5, Quota: 125 * mib})
		for range 2 {
			s.now = s.now.Add(stepEvery)
			s.Advance(s.now, Situation{
				Usages: []*Usage{&s.usage}, RoundTrip: 30 * ms, Disks: []Disk{{BareSync: ms, Rate: 1000 * mib, Cap: shown, Gap: 8 * ms}}, Needed: 1,
			})
		}
		between(s, "the rate to keep to, over the cap's", s.capacity.quota.rate/(2*want), 0.99*quotaUsed, 1.01*quotaUsed)
	}
}

package flow

import "testing"

func TestTheNextLeaderKeepsToTheCapUnlessItsOwnDiskDisagrees(t *testing.T) {
	for ownCap, want := range map[float64]float64{125 * mib: quotaUsed * 250 * mib, 60 * mib: 0, 250 * mib: 0, 0: quotaUsed * 250 * mib} {
		s := newScript(t, ms, 1000*mib)
		s.Controller = New(s.now, DefaultTarget, ms, Figures{Window: 10 * mib, Turnaround: 100 * ms, FairRate: mib, Packed: 0.5, Quota: 125 * mib})
		s.Advance(s.now.Add(stepEvery), Situation{Usages: []*Usage{&s.usage}, RoundTrip: 30 * ms, Quota: ownCap})
		s.Advance(s.now.Add(2*stepEvery), Situation{Usages: []*Usage{&s.usage}, RoundTrip: 30 * ms, Quota: ownCap})
		between(s, "the rate to keep to", s.capacity.quota.rate, 0.99*want, 1.01*want)
	}
}

func TestSlackIsAPartOfTheCapHoweverLowTheLastLeaderHadGone(t *testing.T) {
	s := newScript(t, ms, 1000*mib)
	s.trip, s.knownTrip, s.slack = 30*ms, 30*ms, mostSlack
	s.Controller = New(s.now, DefaultTarget, ms, Figures{Window: 6 * mib, Turnaround: 100 * ms, FairRate: 0.06 * mib, Quota: 125 * mib})
	s.offer(280*mib, 2000*ms)
	between(s, "the part of the cap's rate", s.offer(280*mib, 2000*ms)/(quotaUsed*125*mib), 0.75, 0.8)
	between(s, "the cap that it hands on", s.Figures().Quota, 125*mib, 125*mib)
}

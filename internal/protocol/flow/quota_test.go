package flow

import "testing"

func TestTheNextLeaderKeepsToTheCapOnlyIfItsOwnDiskAgrees(t *testing.T) {
	for ownCap, want := range map[float64]float64{125 * mib: quotaUsed * 250 * mib, 60 * mib: 0, 250 * mib: 0, 0: 0} {
		s := newScript(t, ms, 1000*mib)
		s.Controller = New(s.now, DefaultTarget, ms, Figures{Window: 23 * mib, Turnaround: 100 * ms, FairRate: mib, Packed: 0.5})
		s.Advance(s.now.Add(stepEvery), Situation{Usages: []*Usage{&s.usage}, RoundTrip: 30 * ms, Quota: ownCap})
		s.Advance(s.now.Add(2*stepEvery), Situation{Usages: []*Usage{&s.usage}, RoundTrip: 30 * ms, Quota: ownCap})
		between(s, "the rate to keep to", s.capacity.quota.rate, 0.99*want, 1.01*want)
	}
}

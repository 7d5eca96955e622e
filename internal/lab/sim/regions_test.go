//go:build extras

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// threeRegions is the peak's layout. The far region comes first by name, which used to decide elections.
func threeRegions(p *plan) {
	p.latency, p.segmentBytes, p.indexSpan = ms/10, 1<<20, 1024
	for i := range p.validators {
		p.regions[i] = regions[(2+i*3/p.validators)%3]
	}
}

func (w *world) inRegion(r region) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return w.plan.regions[m.number] != r })
}

func (w *world) leadsFrom(r region) bool { return slices.Contains(w.inRegion(r), w.leader()) }

func (w *world) prefer(names ...string) {
	w.insist(&api.Command{PreferLeader: &api.PreferLeader{Regions: names}})
	w.await("the preference is set", w.operator.busy)
}

// longestGap offers writes to a group for a time, and returns the longest wait between two commits.
func (w *world) longestGap(group []*machine, length time.Duration) (gap time.Duration) {
	end, last, lastAt := w.now+length, w.ledger.last, w.now
	w.offerUntil(100, group, func() bool {
		if gap = max(gap, w.now-lastAt); w.ledger.last != last {
			last, lastAt = w.ledger.last, w.now
		}
		return w.now >= end
	})
	return gap
}

func TestWithNoPreferenceAFarVoterWinsNoElection(t *testing.T) {
	t.Parallel()
	schedule(t, 9, func(w *world, _ *machine, _ []*machine) {
		w.pass(5 * time.Second)
		for range 4 {
			w.inject(faultNamed("kill"), []*machine{w.leader()}, w.now+time.Second)
			if w.longestGap(w.machines, 2*time.Second); w.leadsFrom(regions[2]) {
				w.failf("%s leads", w.leader())
			}
		}
	}, threeRegions)
}

func TestAFarLeaderGivesWayUnlessAnOperatorChoseIt(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, _ []*machine) {
		far := w.inRegion(regions[2])[0]
		if w.pass(5 * time.Second); w.leader() == far {
			w.failf("%s leads", far)
		}
		w.moveLeadTo(far)
		w.expectNoElection(70 * time.Second)
		w.prefer()
		if w.pass(5 * time.Second); w.leader() == far {
			w.failf("%s still leads", far)
		}
		w.expectNoElection(70 * time.Second)
	}, threeRegions)
}

// throttle lets a machine run for 10 ms in each 100, as a cgroup does with a tenth of a core.
func (m *machine) throttle(until time.Duration) {
	if m.now < until {
		m.process.pause(m.now + 90*ms)
		m.after(100*ms, func() { m.throttle(until) })
	}
}

// The slow one is in the preferred region, so nothing but its rest keeps the lead from going back.
func TestASlowLeaderGivesWayOnce(t *testing.T) {
	for name, slow := range map[string]func(m *machine, until time.Duration){
		"a tenth of a core": (*machine).throttle,
		"a link that slows by degrees": func(m *machine, until time.Duration) {
			for i, rate := range []int{64, 32, 16, 8} {
				m.after(time.Duration(i)*2*time.Second, func() { m.thin([]*machine{m}, rate*thinRate, until) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule(t, 3, func(w *world, _ *machine, _ []*machine) {
				w.prefer("home")
				w.pass(5 * time.Second)
				leader, until := w.leader(), w.now+30*time.Second
				slow(leader, until)
				if w.offerFor(300, 14*time.Second); w.leader() == leader {
					w.failf("%s still leads", leader)
				}
				w.expectNoElection(until - w.now)
			}, heavyLoad, func(p *plan) { p.regions[0] = regions[0] })
		})
	}
}

func TestNoLeaderGivesWayWhileAllAreAsSlow(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, _ []*machine) {
		for _, m := range w.machines {
			m.throttle(w.now + 30*time.Second)
		}
		w.startLoad(w.now + 30*time.Second)
		w.expectNoElection(30 * time.Second)
	})
}

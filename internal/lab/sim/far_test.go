//go:build extras

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// withAFarSite plays a script on clusters whose first validator is far from the rest, one of which leads.
func withAFarSite(t *testing.T, script func(w *world, far *machine)) {
	for _, roundTrip := range []time.Duration{220 * ms, 450 * ms, 600 * ms} {
		for _, validators := range []int{3, 5} {
			t.Run(fmt.Sprint(validators, " with one at ", roundTrip), func(t *testing.T) {
				t.Parallel()
				schedule(t, validators, func(w *world, _ *machine, _ []*machine) {
					w.moveLeadTo(w.machines[1])
					w.pass(30 * time.Second) // the followers get used to a near leader
					script(w, w.machines[0])
					w.plan.farther = 0 // the closing checks suit a shorter way
				}, func(p *plan) { p.distant[0], p.farther = true, roundTrip/2-detour })
			})
		}
	}
}

// expectSteadyService sends one write through each validator, none of which may fail.
func (w *world) expectSteadyService() {
	var writes []*content
	for _, m := range w.machines {
		writes = append(writes, w.newWrite(w.load.gateways[0]))
		w.submit(m.process, writes[len(writes)-1].attempt())
	}
	w.expectNoElection(3 * time.Second)
	for i, c := range writes {
		if c.position == 0 {
			w.failf("the write through %s has not committed:\n%s", w.machines[i], w.describe())
		}
	}
}

func TestAFarFollowerTakesWrites(t *testing.T) {
	withAFarSite(t, func(w *world, _ *machine) { w.expectSteadyService() })
}

func TestEveryValidatorTakesWritesUnderAFarLeader(t *testing.T) {
	withAFarSite(t, func(w *world, far *machine) {
		w.moveLeadTo(far)
		w.expectSteadyService()
		w.expectNoElection(30 * time.Second)
		w.expectSteadyService()
	})
}

func TestTheLeadMovesToAFarSiteUnderLoad(t *testing.T) {
	withAFarSite(t, func(w *world, far *machine) {
		w.startLoad(w.now + 3*time.Second)
		w.pass(time.Second)
		w.moveLeadTo(far)
	})
}

func TestAStoppingLeaderPrefersANearSuccessor(t *testing.T) {
	withAFarSite(t, func(w *world, far *machine) {
		old := w.leader().process
		old.onLoop(old.node.Shutdown)
		if w.pass(200 * ms); w.leader() == nil || w.leader() == far || w.leader() == old.machine {
			w.failf("%s leads", w.leader())
		}
	})
}

// A write for an unknown gateway waits for such a barrier.
func TestABarrierAllowsForTheWayToTheLeader(t *testing.T) {
	withAFarSite(t, func(w *world, far *machine) {
		for _, leader := range []*machine{w.leader(), far} {
			w.moveLeadTo(leader)
			for _, m := range w.machines {
				p, passed := m.process, false
				p.onLoop(func() { p.node.Barrier(100*ms, func(ok bool) { passed = ok }) })
				if w.pass(3 * time.Second); !passed {
					w.failf("a barrier failed at %s, while %s led", m, leader)
				}
			}
		}
	})
}

func TestAFollowerOfAFarLeaderComesBackAfterItsLinkWasThin(t *testing.T) {
	withAFarSite(t, func(w *world, far *machine) {
		w.moveLeadTo(far)
		near := w.machines[1]
		w.thin([]*machine{near}, 100, w.now+8*time.Second)
		w.pass(30 * time.Second)
		w.expectSteadyService()
	})
}

// Its writes take far longer to come and be answered than the majority takes to commit.
func TestAStoppingLeaderWaitsForTheWritesOfAFarValidator(t *testing.T) {
	withAFarSite(t, func(w *world, far *machine) {
		const requests, gap = 200, 10 * ms
		answered, old := 0, w.leader().process
		for i := range requests {
			w.after(time.Duration(i)*gap, func() {
				w.request(far.process, nil, []*attempt{w.newWrite(w.load.gateways[0]).attempt()}, func(results []api.Result) {
					if answered++; results[0].Outcome == api.Unknown {
						w.failf("write %d was left %+v", i, results[0])
					}
				})
			})
		}
		w.pass(requests * gap / 2)
		old.onLoop(old.node.Shutdown)
		if w.pass(2 * requests * gap); w.leader() == nil || w.leader() == old.machine || answered != requests {
			w.failf("%s leads, and %d writes have been answered", w.leader(), answered)
		}
	})
}

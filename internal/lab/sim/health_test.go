package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func (w *world) expectRemovalToWaitFor(hung *machine) {
	const step = "changing members: REMOVE"
	if w.pass(5 * time.Second); w.report.Reached[step] != 0 {
		w.failf("the removal went ahead without %s", hung)
	}
	w.write(w.leader(), 1)
	w.mend([]*machine{hung})
	w.passUntil(step)
}

func TestARemovalWaitsForADiskThatHungInAQuietHour(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		leaving, hung := followers[0], followers[1]
		w.inject(faultNamed("hung disk"), []*machine{hung}, never)
		w.insist(&api.Command{RemoveValidator: &api.Named{Name: leaving.name}})
		w.expectRemovalToWaitFor(hung)
	})
}

// The disk has stored the command, and nothing that has come since shows that it hangs.
func TestARemovalThatHasWaitedTriesTheDisksAgain(t *testing.T) {
	schedule(t, 5, func(w *world, _ *machine, followers []*machine) {
		leaving, hung, away := followers[0], followers[1], followers[2:]
		w.separate(away[:1], w.now+4*time.Second)
		away[1].kill()
		away[1].keepDown(w.now + 20*time.Second)
		w.pass(time.Second)
		w.insist(&api.Command{RemoveValidator: &api.Named{Name: leaving.name}})
		w.pass(2900 * ms)
		w.inject(faultNamed("hung disk"), []*machine{hung}, never)
		w.expectRemovalToWaitFor(hung)
	})
}

func TestTheStatusShowsThatNothingCommitsAndWhoseDisksHang(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		expect := func(stalled bool, why string) {
			for _, m := range w.machines {
				s := m.process.node.Status()
				if (s.Flow.StalledSeconds > 0) != stalled || slices.ContainsFunc(s.Validators, func(p api.PeerStatus) bool {
					return p.Name != leader.name && (p.Why != why || p.Current == stalled)
				}) {
					w.failf("%s says %+v and %+v", m, s.Flow, s.Validators)
				}
			}
		}
		w.pass(10 * time.Second)
		expect(false, "")
		w.inject(faultNamed("hung disk"), followers, never)
		w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
		w.pass(6 * time.Second)
		expect(true, "its disk is stalled")
		w.mend(followers)
		w.pass(5 * time.Second)
		expect(false, "")
	})
}

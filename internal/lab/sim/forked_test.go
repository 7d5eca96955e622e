package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// afterALostBranch has two voters go on without the third, which alone still holds some writes and what act did then.
func afterALostBranch(t *testing.T, act func(w *world, forked, missed *machine), then func(w *world, forked *machine, others []*machine)) {
	t.Helper()
	schedule(t, 3, func(w *world, forked *machine, others []*machine) {
		others[0].backUp()
		w.stopForWork(others[1:])
		lost := newBranches(w)
		for range 30 {
			lost.pay(forked.process, func() {})
			w.pass(50 * ms)
		}
		act(w, forked, others[1])
		w.pass(3 * time.Second)
		w.stopForWork(w.machines)
		others[0].rollBack()
		w.isolate(others...)
		w.pass(time.Second)
		w.vouch(others[0], forked)
		w.mend(w.machines)
		w.pass(2 * time.Second)
		then(w, forked, others)
		forked.wipe()
		w.stopForWork(w.machines)
		w.branching = false
	})
}

func TestNobodyBelievesTheTrimOfALostBranch(t *testing.T) {
	afterALostBranch(t, func(_ *world, forked, _ *machine) { forked.process.trimThrough(25) }, func(w *world, _ *machine, others []*machine) {
		w.plan.syncDelay = 100 * ms
		for _, m := range others {
			m.kill()
			m.start()
			if w.pass(5 * time.Second); m.process.said.Trim.GetIndex() != 0 || m.holdsFile("ids-tombstone") {
				w.failf("%s has forgotten IDs, or tells of the trim %v", m, m.process.said.Trim)
			}
		}
	})
}

func (m *machine) holdsFile(prefix string) bool {
	names, _ := m.drive.disk.List()
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
}

func TestNobodyBelievesTheMembersOfALostBranch(t *testing.T) {
	afterALostBranch(t, func(w *world, forked, missed *machine) {
		w.try(forked.process, w.newCommand(&api.Command{RemoveValidator: &api.Named{Name: missed.name}}), nil)
	}, func(w *world, forked *machine, others []*machine) {
		if len(forked.process.node.Status().Validators) != 2 {
			w.failf("the schedule missed its mark: nobody was removed")
		}
		for _, m := range others {
			if listed := m.process.node.Status().Validators; len(listed) != 3 {
				w.failf("%s lists %v", m, listed)
			}
		}
	})
}

func TestARestartForgetsNoFork(t *testing.T) {
	afterALostBranch(t, func(*world, *machine, *machine) {}, func(w *world, forked *machine, _ []*machine) {
		w.stopForWork(w.machines)
		w.mend([]*machine{forked})
		if w.pass(time.Second); !forked.process.node.Stranded() {
			w.failf("%s would serve its branch", forked)
		}
	})
}

func TestAVouchBesideAHungDiskSaysToStopThatValidator(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		hung := followers[0]
		hung.drive.hungUntil = never
		followers[1].losePower(w.now)
		w.pass(time.Second)
		if answer := w.vouch(leader, hung); answer.Done {
			w.failf("nothing commits, and the answer is %v", answer)
		}
		w.stopForWork([]*machine{hung})
		w.pass(time.Second)
		w.vouch(leader, hung)
		w.write(leader, 1)
	})
}

func TestJoinEpochMayNameAnEpochThatAVouchBegan(t *testing.T) {
	schedule(t, 3, func(w *world, gone *machine, others []*machine) {
		w.blackOut(never)
		w.isolate(others...)
		w.pass(time.Second)
		w.ledger.joinEpoch = w.vouch(others[0], gone).Epoch
		gone.wipe()
	})
}

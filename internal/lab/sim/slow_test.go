package sim

import (
	"slices"
	"testing"
	"time"
)

func (w *world) slowSyncs(sync time.Duration) {
	w.plan.syncDelay = sync
	w.offerFor(2*slowCapacity, 8*time.Second)
}

func TestOnSlowDisksAStoppingLeaderWaitsForItsSuccessor(t *testing.T) {
	t.Parallel()
	schedule(t, 3, func(w *world, _ *machine, _ []*machine) {
		w.slowSyncs(700 * ms)
		leader := w.leader()
		old := leader.process
		old.onLoop(old.node.Shutdown)
		w.offerUntil(slowCapacity, without(w.machines, leader), func() bool { return leader.process != old })
		if w.leader() == nil {
			w.failf("it stopped before another led")
		}
		w.plan.syncDelay = 10 * ms
	}, slowDisks)
}

func TestOnSlowDisksALeaderWhoseDiskHangsHandsOverAtTheFirstAttempt(t *testing.T) {
	t.Parallel()
	schedule(t, 3, func(w *world, _ *machine, _ []*machine) {
		w.slowSyncs(600 * ms)
		leader := w.leader()
		leader.drive.hungUntil = never
		hungAt := w.now
		w.offerUntil(2*slowCapacity, w.machines, func() bool { return w.leader() != nil && w.leader() != leader })
		if attempts := w.report.Reached["handing over: its disk is stalled"]; attempts != 1 || w.now-hungAt > 7*time.Second {
			w.failf("it took %d attempts and %v", attempts, w.now-hungAt)
		}
		w.plan.syncDelay = 10 * ms
	}, slowDisks)
}

// With few writes the followers' disks are idle, and show one sync where the leader's may need several.
func TestOnEquallySlowDisksTheLeaderStays(t *testing.T) {
	t.Parallel()
	const perSecond = 0.5
	schedule(t, 5, func(w *world, leader *machine, _ []*machine) {
		for range 3 {
			w.offerFor(perSecond, 3*time.Second)
			w.plan.syncDelay = 2 * time.Second
			w.offerFor(perSecond, 20*time.Second)
			w.plan.syncDelay = 10 * ms
		}
		w.offerFor(perSecond, 3*time.Second)
		if blamed := w.report.Reached["handing over: its disk is stalled"]; blamed > 0 || w.leader() != leader {
			w.failf("%s led, %s leads, and a disk was blamed %d times", leader, w.leader(), blamed)
		}
	}, slowDisks, func(p *plan) { p.evenSyncs = true })
}

// A faulty leader's successor campaigns before it has stored the log, so a fault then finds it with entries and a term in memory alone.
func TestAHungLeadersSuccessorMayFailAsItCampaigns(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(w *world, successor *machine){
		"its disk hangs": func(_ *world, successor *machine) { successor.drive.hungUntil = never },
		"it loses power": func(w *world, successor *machine) { successor.cutPower(); w.after(100*ms, successor.start) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule(t, 5, func(w *world, _ *machine, _ []*machine) {
				w.slowSyncs(200 * ms)
				old := w.leader()
				term, others := old.process.node.Status().Term, without(w.machines, old)
				old.drive.hungUntil = never
				campaigns := func(m *machine) bool { return m.process.node.Status().Term > term }
				w.offerUntil(2*slowCapacity, others, func() bool { return slices.ContainsFunc(others, campaigns) })
				fail(w, others[slices.IndexFunc(others, campaigns)])
				failedAt := w.now
				w.offerUntil(2*slowCapacity, others, func() bool { return w.leader() != nil && w.leader() != old })
				if took := w.now - failedAt; took > 5*time.Second {
					w.failf("%s led after %v", w.leader(), took)
				}
				w.plan.syncDelay = 10 * ms
			}, slowDisks)
		})
	}
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/figure"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/disk/memdisk"
	"github.com/weirlog/weir/internal/storage/record"
)

// These hold the limits that test/faults can hold only on a quiet machine.

// slowDisks are like those of test/faults, and take about slowCapacity writes a second.
func slowDisks(p *plan) {
	p.bound = api.Bound{MaxBacklog: api.DefaultMaxBacklog, MaxBacklogBytes: api.DefaultMaxBacklogBytes}
	p.segmentBytes, p.indexSpan = 1<<20, 4096
	p.syncDelay, p.payloadBytes, p.bytesPerSecond = 10*ms, 1000, slowCapacity*1100
}

const slowCapacity = 100

// offerUntil sends new writes at a rate, each through any validator of a group that is running.
func (w *world) offerUntil(perSecond float64, group []*machine, done func() bool) {
	for deadline := w.now + patience; !done(); w.pass(w.around(time.Duration(float64(time.Second) / perSecond))) {
		if w.now > deadline {
			w.failf("the load went on for %v:\n%s", patience, w.describe())
		}
		if p := pick(w.random, group...).process; p != nil {
			w.submit(p, w.newWrite(pick(w.random, w.load.gateways...)).attempt())
		}
	}
}

func (w *world) offerFor(perSecond float64, length time.Duration) {
	end := w.now + length
	w.offerUntil(perSecond, w.machines, func() bool { return w.now >= end })
}

func TestCommitsResumeSoonAfterTheLeaderFails(t *testing.T) {
	const rush, lasts = 2.25 * slowCapacity, 5 * time.Second
	named := func(name string) func(*world, *machine) {
		return func(w *world, leader *machine) { w.inject(faultNamed(name), []*machine{leader}, w.now+lasts) }
	}
	for name, c := range map[string]struct {
		strike func(w *world, leader *machine)
		limit  time.Duration
	}{
		"dead":       {named("kill"), 3 * time.Second},
		"paused":     {named("pause"), 3 * time.Second},
		"cut off":    {named("partition"), 3 * time.Second},
		"power lost": {named("power loss"), 3 * time.Second},
		"handed over": {func(w *world, _ *machine) {
			w.sendOnce(&api.Command{MoveLeader: &api.Named{}}, nil)
		}, 3 * time.Second},
		"deaf":      {named("deaf"), 5 * time.Second},
		"mute":      {named("mute"), 5 * time.Second},
		"disk hung": {named("hung disk"), 5 * time.Second},
		"bulk lane lost": {func(w *world, leader *machine) {
			w.cut([]*machine{leader}, without(w.machines, leader), w.now+lasts, wire.Bulk)
		}, 5 * time.Second},
		"disk full": {func(w *world, leader *machine) {
			disk := leader.drive.disk
			disk.SetCapacity(disk.Used())
			leader.at(w.now+lasts, func() { disk.SetCapacity(memdisk.Unlimited) })
		}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var longest time.Duration
			var needless int
			schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
				w.offerFor(rush, time.Second)
				w.wholeCuts = true
				struck := w.now
				c.strike(w, leader)
				w.offerUntil(rush, followers, func() bool { return w.leader() != nil && w.leader() != leader })
				// Only a write that was made since then shows that the new leader takes writes.
				var probes []*content
				w.offerUntil(rush/2, followers, func() bool {
					probes = append(probes, w.newWrite(w.load.gateways[0]))
					w.submit(pick(w.random, followers...).process, probes[len(probes)-1].attempt())
					return slices.ContainsFunc(probes, func(c *content) bool { return c.position != 0 })
				})
				longest = max(longest, w.now-struck)

				// The failed validator must not depose its successor, while it is ill or afterwards.
				elections := len(w.ledger.leaders)
				w.offerFor(0.6*slowCapacity, struck+lasts+1500*ms-w.now)
				needless += len(w.ledger.leaders) - elections
			}, slowDisks)
			figure.AtMost(t, "time until commits resume", longest, c.limit)
			figure.AtMost(t, "needless elections", needless, 0)
		})
	}
}

// A leader that is only as slow as everyone else gains nothing by an election.
func TestSlowSyncsEverywhereCauseNoElection(t *testing.T) {
	t.Parallel()
	needless := 0
	schedule(t, 5, func(w *world, _ *machine, _ []*machine) {
		elections := len(w.ledger.leaders)
		for _, m := range w.machines {
			m.drive.slowUntil, m.drive.slowBy = w.now+10*time.Second, 2*time.Second
		}
		w.offerFor(0.6*slowCapacity, 10*time.Second)
		needless += len(w.ledger.leaders) - elections
	}, slowDisks)
	figure.AtMost(t, "needless elections", needless, 0)
}

// Each validator stops gracefully and comes back on the new release, and then the level rises.
func TestAnUpgradeHardlyInterruptsWrites(t *testing.T) {
	t.Parallel()
	foundOld := func(w *world) {
		w.beginOnOldRelease()
		w.found()
	}
	var longest time.Duration
	scheduleFrom(t, foundOld, 3, func(w *world, _ *machine, _ []*machine) {
		position, movedAt := w.ledger.last, w.now
		offerUntil := func(done func() bool) {
			w.offerUntil(0.6*slowCapacity, w.machines, func() bool {
				if longest = max(longest, w.now-movedAt); w.ledger.last > position {
					position, movedAt = w.ledger.last, w.now
				}
				return done()
			})
		}
		for _, m := range w.machines {
			old := m.process
			m.installed = record.NewestLevel
			old.onLoop(old.node.Shutdown)
			offerUntil(func() bool { return m.process != nil && m.process != old && m.process.node.Current() })
		}
		offerUntil(func() bool { return w.ledger.state.Level() == record.NewestLevel })
		risenAt := position
		offerUntil(func() bool { return position > risenAt+slowCapacity })
	}, slowDisks)
	figure.AtMost(t, "the longest gap between commits", longest, 2*time.Second)
}

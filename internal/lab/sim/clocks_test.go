//go:build extras

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

const maxAge = 8 * time.Second

func (w *world) retainByAge() {
	w.insist(&api.Command{SetRetention: api.Retention{MaxSeconds: int64(maxAge.Seconds())}.Change()})
	w.await("the retention is set", w.operator.busy)
}

// awaitExpiry shows that a wrong clock has not stopped retention either.
func (w *world) awaitExpiry() {
	w.await("every record expires", func() string {
		if w.ledger.state.Cluster().Trim.GetPosition() < w.ledger.last {
			return "some are left"
		}
		return ""
	})
}

// The ledger checks the age of what is trimmed.
func TestAWrongClockTrimsNothingEarly(t *testing.T) {
	for name, script := range map[string]func(w *world, leader *machine, followers []*machine){
		"the leader's is ahead": func(w *world, leader *machine, _ []*machine) {
			w.write(leader, 40)
			leader.clockOffset = 8 * day
		},
		"the leader's is behind while it dates the records": func(w *world, leader *machine, _ []*machine) {
			leader.clockOffset = -8 * day
			w.write(leader, 40)
			leader.clockOffset = 0
		},
		"each is behind in turn while records are dated": func(w *world, leader *machine, _ []*machine) {
			for _, m := range w.machines {
				m.clockOffset = -8 * day
				w.write(leader, 20)
				m.clockOffset = 0
				w.pass(200 * ms)
			}
		},
		"one of a bare majority is ahead": func(w *world, leader *machine, followers []*machine) {
			w.write(leader, 40)
			followers[0].kill()
			followers[1].clockOffset = 8 * day
			w.pass(2 * time.Second)
			followers[0].start()
		},
		"one of a bare majority is a little behind, and then the other ahead": func(w *world, leader *machine, followers []*machine) {
			followers[0].kill()
			followers[1].clockOffset = -30 * time.Second
			w.pass(200 * ms)
			w.write(leader, 40)
			followers[1].clockOffset = 0
			w.pass(200 * ms)
			leader.clockOffset = 30 * time.Second
			w.pass(2 * time.Second)
			followers[0].start()
			leader.clockOffset = 0
		},
		"all are ahead for a moment": func(w *world, leader *machine, _ []*machine) {
			w.write(leader, 40)
			for _, m := range w.machines {
				m.clockOffset = 8 * day
				w.after(time.Second, func() { m.clockOffset = 0 })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
				w.retainByAge()
				script(w, leader, followers)
				w.awaitExpiry()
			})
		})
	}
}

// A deposed leader holds old entries that never committed. Their positions go to
// other records, whose age it must not speak for.
func TestReplacedEntriesLendNoAgeToTheirPositions(t *testing.T) {
	schedule(t, 5, func(w *world, deposed *machine, rest []*machine) {
		fillSegments := func(m *machine) {
			w.plan.payloadBytes = 2 * int(w.plan.segmentBytes)
			for range 4 {
				w.submit(m.process, w.newWrite(w.load.gateways[0]).attempt())
				w.pass(20 * ms)
			}
			w.plan.payloadBytes = 50
		}
		w.retainByAge()
		w.separate([]*machine{deposed}, w.now+2*time.Second)
		fillSegments(deposed)
		deposed.drive.hungUntil = never
		w.pass(3 * time.Second)

		leader := w.leader()
		late := without(rest, leader)[:2]
		w.inject(faultNamed("hung disk"), late, w.now+maxAge+3*time.Second)
		fillSegments(leader)
		w.pass(maxAge + 5*time.Second)
		deposed.drive.hungUntil = 0
		w.awaitExpiry()
	})
}

// Two of four hold records for long before a third lets them commit. Once the fourth is removed, those two are a majority.
func TestARemovalDoesNotAgeRecordsThatCommittedLate(t *testing.T) {
	for name, restart := range map[string]bool{"at once": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 4, func(w *world, leader *machine, followers []*machine) {
				w.retainByAge()
				w.inject(faultNamed("hung disk"), followers[:2], w.now+maxAge+3*time.Second)
				w.plan.payloadBytes = 2 * int(w.plan.segmentBytes)
				for range 4 {
					w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
					w.pass(20 * ms)
				}
				w.plan.payloadBytes = 50
				if w.pass(maxAge + 4*time.Second); restart {
					w.write(leader, 1) // so that the commit is on every disk
					w.restartAndLead(leader, followers[2])
				}
				w.remove(followers[0])
				w.awaitExpiry()
			})
		})
	}
}

// A validator that restarts more often than the retention never sees a commit grow old.
func TestRecordsExpireThoughValidatorsKeepRestarting(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
		w.retainByAge()
		w.plan.payloadBytes = 2 * int(w.plan.segmentBytes)
		w.write(leader, 4) // each closes its segment before it commits
		for range 5 {
			w.pass(maxAge / 3)
			for _, m := range w.machines {
				m.kill()
				m.start()
			}
		}
		if w.pass(maxAge / 3); w.ledger.state.Cluster().Trim.GetPosition() < w.ledger.last {
			w.failf("some records are left:\n%s", w.describe())
		}
	})
}

func TestDatesComeRightAfterEveryClockWasWrong(t *testing.T) {
	for name, spell := range map[string]clockSpell{
		"ahead at boot for a moment":      {offset: 365 * day, lasts: 2 * time.Second, atBoot: true},
		"ahead at boot for long":          {offset: 365 * day, lasts: longSpell, atBoot: true},
		"ahead until the next boot":       {offset: 365 * day, lasts: longSpell, untilBoot: true},
		"a little ahead at boot":          {offset: 10 * time.Minute, lasts: 2 * time.Second, atBoot: true},
		"behind for long":                 {offset: -365 * day, lasts: longSpell},
		"behind from one boot to another": {offset: -365 * day, lasts: longSpell, atBoot: true, untilBoot: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
				w.insist(&api.Command{SetRetention: api.Retention{MaxSeconds: 300}.Change()})
				w.write(leader, 40)
				w.misleadClocks(spell)
			})
		})
	}
}

// Followers seldom tell each other the time, so for a moment each holds old and new readings.
func TestReadsByTimeMissNothingJustAsTheClocksComeRight(t *testing.T) {
	for _, validators := range []int{3, 4, 5, 7} {
		for _, phase := range []time.Duration{0, 50 * ms, 100 * ms} {
			t.Run(fmt.Sprint(validators, "/", phase), func(t *testing.T) {
				t.Parallel()
				schedule(t, validators, func(w *world, _ *machine, _ []*machine) {
					w.misleadClocks(clockSpell{offset: 10 * time.Minute, lasts: 2*time.Second + phase, atBoot: true})
				})
			})
		}
	}
}

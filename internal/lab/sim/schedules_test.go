package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/ingress"
	"github.com/weirlog/weir/internal/storage/record"
)

// schedule plays a script that random seeds rarely reach, on a quiet cluster and
// under all the usual checks. The cluster must then heal.
func schedule(t *testing.T, validators int, script func(w *world, leader *machine, followers []*machine), changes ...func(*plan)) {
	t.Helper()
	scheduleFrom(t, (*world).found, validators, script, changes...)
}

// scheduleFrom is schedule for a cluster that is founded in another way.
func scheduleFrom(t *testing.T, found func(*world), validators int, script func(w *world, leader *machine, followers []*machine), changes ...func(*plan)) {
	t.Helper()
	scheduleSeeds(t, 3, found, validators, script, changes...)
}

// scheduleSeeds is scheduleFrom for a script whose outcome hangs on chance.
func scheduleSeeds(t *testing.T, seeds uint64, found func(*world), validators int, script func(w *world, leader *machine, followers []*machine), changes ...func(*plan)) {
	t.Helper()
	for seed := range max(seeds, *scriptSeeds) {
		p := plan{
			validators: validators, segmentBytes: 2 << 10, indexSpan: 32,
			bound:   api.Bound{MaxBacklog: int64(4 * validators), MaxBacklogBytes: int64(validators * record.MaxBytes)},
			latency: ms, grain: ms / 10, syncDelay: 4 * ms, bytesPerSecond: 1 << 20, payloadBytes: 50, requestGap: 10 * ms,
		}
		for _, change := range changes {
			change(&p)
		}
		w := newWorld(newRandom(seed), p, storyWriter())
		_, err := w.play(func() {
			found(w)
			w.write(w.leader(), 3)
			w.pass(2 * time.Second)
			script(w, w.leader(), without(w.machines, w.leader()))
			w.healAll()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// restartAndLead restarts a leader and any others, and gives the lead back.
func (w *world) restartAndLead(leader *machine, others ...*machine) {
	for _, m := range append([]*machine{leader}, others...) {
		m.kill()
		m.start()
	}
	w.write(leader, 1)
	w.insist(&api.Command{MoveLeader: &api.Named{Name: leader.name}})
	w.await("the lead is back", w.operator.busy)
}

func (w *world) moveLeadTo(next *machine) {
	w.try(w.leader().process, w.newCommand(&api.Command{MoveLeader: &api.Named{Name: next.name}}), nil)
	if w.pass(5 * time.Second); w.leader() != next {
		w.failf("%s was to lead, and %s does", next, w.leader())
	}
}

// write commits new writes through a validator, one after another.
func (w *world) write(through *machine, count int) {
	for range count {
		c := w.newWrite(w.load.gateways[0])
		w.await("a write commits", func() string {
			if c.position != 0 {
				return ""
			}
			w.submit(through.process, c.attempt())
			return "it has not"
		})
	}
}

func (w *world) expectNoElection(during time.Duration) {
	before := len(w.ledger.leaders)
	if w.pass(during); len(w.ledger.leaders) != before {
		w.failf("a leader was elected")
	}
}

// Raft sends requests for votes before the candidate's own term is on disk. If
// they left, a candidate could win, lose power, and win the same term again.
func TestATermIsNotWonTwice(t *testing.T) {
	schedule(t, 5, func(w *world, _ *machine, followers []*machine) {
		candidate := followers[0]
		voters := without(w.machines, candidate)
		w.cut(voters, voters, never, wire.Control, wire.Bulk)
		candidate.drive.hungUntil = never
		w.expectNoElection(3 * time.Second)

		candidate.cutPower()
		candidate.drive.hungUntil = 0
		candidate.start()
		w.write(candidate, 1)
	}, trustOwnDisks)
}

func TestTimeoutsFreeNoCredit(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, _ []*machine) {
		until := w.now + 3*ingress.WriteTimeout
		w.inject(faultNamed("hung disk"), w.machines, until)
		w.startLoad(until)
		w.pass(until - w.now)
		if w.report.Reached[string(api.TimedOut)] == 0 {
			w.failf("no write timed out")
		}
	})
}

func TestLostSessionsFreeNoCredit(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		until := w.now + 3*time.Second
		w.inject(faultNamed("hung disk"), w.machines, until)
		w.startLoad(until)
		for w.now < until {
			w.pass(500 * ms)
			leader.process.sockets[followers[0].number].close()
		}
	})
}

// Terms pass with no winner while most disks hang. The backoff must not outlast the cause.
func TestElectionsResumeAfterALongStall(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		candidate, hung := followers[0], []*machine{leader, followers[1]}
		w.inject(faultNamed("hung disk"), hung, never)
		w.separate([]*machine{leader}, w.now+2*time.Second)
		for range 8 {
			w.pass(5 * time.Second)
			candidate.kill() // so that it forgets its own backoff
			candidate.start()
		}
		candidate.kill()
		w.mend(hung)
		w.write(leader, 1)
	})
}

func TestAWokenLeaderServesNoStaleRead(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		leader.process.pausedUntil = never
		w.separate([]*machine{leader}, never)
		w.write(followers[0], 1)
		answered := false
		w.readLatest(leader.process, func(bool) { answered = true })
		leader.process.pause(w.now)
		if w.pass(2 * readWait); !answered {
			w.failf("the read was neither served nor refused")
		}
	})
}

// Five of nine hold a write. One of them forgets it, and can reach only the other four.
func TestAForgetfulVoterMakesNoMajority(t *testing.T) {
	for name, forget := range map[string]func(*machine){
		"wiped":                         (*machine).wipe,
		"restored into an empty folder": (*machine).restoreIntoEmpty,
		"restored over the old files":   (*machine).restoreInPlace,
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 9, func(w *world, leader *machine, followers []*machine) {
				missed, forgetful := followers[:4], followers[4]
				forgetful.backUp()
				w.separate(missed, never)
				w.write(leader, 3)
				forget(forgetful)

				side := append(slices.Clone(missed), forgetful)
				w.separate(side, never)
				w.mend(side)
				for _, m := range side {
					w.after(3*time.Second, func() { w.readLatest(m.process, func(bool) {}) })
				}
				w.expectNoElection(6 * time.Second)
			})
		})
	}
}

func TestFourOfNineAreWipedAtOnce(t *testing.T) {
	schedule(t, 9, func(w *world, leader *machine, followers []*machine) {
		for _, m := range append(followers[:3], leader) {
			m.wipe()
		}
	})
}

func TestAFollowerUnheardThroughATrimCatchesUp(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.insist(&api.Command{SetRetention: api.Retention{MaxBytes: 1}.Change()})
		w.await("the retention is set", w.operator.busy)
		unheard := followers[0]
		w.cut([]*machine{unheard}, w.machines, never, wire.Control, wire.Bulk)
		unseen := w.ledger.applied().Index
		w.plan.payloadBytes = int(w.plan.segmentBytes)
		w.write(leader, 4)
		w.pass(300 * ms)
		leader.process.sockets[unheard.number].close()
		w.pass(2 * time.Second)
		if base := leader.process.said.Base.GetIndex(); base <= unseen || base > unheard.process.said.LastIndex {
			w.failf("the schedule missed its mark: the leader's log starts after %d, the follower's ends at %d", base, unheard.process.said.LastIndex)
		}
	})
}

func TestALearnerIsDroppedWhenItsVoterReturns(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, followers []*machine) {
		m := followers[0]
		own := m.drive.disk
		m.wipe()
		m.start()
		for w.ledger.roster().Member(m.name).Learner == 0 {
			w.pass(ms)
		}
		m.kill()
		m.drive.disk = own
	})
}

func TestAVoterCutOffFromTheLeaderAloneIsServed(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		w.cut([]*machine{leader}, followers[:1], never, wire.Bulk)
		w.pass(2 * time.Second)
		w.write(followers[0], 1)
		w.expectNoElection(10 * time.Second)
	})
}

// A deaf leader has the longest log. If it campaigned first, the others would wait
// out two syncs for an election that it cannot hold.
func TestADeafLeaderDoesNotDelayTheElection(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		for _, m := range w.machines {
			m.drive.slowUntil, m.drive.slowBy = w.now+10*time.Second, 2*time.Second
		}
		w.write(leader, 1)
		term, cutAt := leader.process.said.Term, w.now
		w.cut(followers, []*machine{leader}, never, wire.Control, wire.Bulk)
		w.await("a new term", func() string {
			if slices.ContainsFunc(followers, func(m *machine) bool { return m.process.said.Term > term }) {
				return ""
			}
			return "nobody has begun one"
		})
		if took := w.now - cutAt; took > 1200*ms {
			w.failf("the election began after %v", took)
		}
	})
}

func TestADiskThatOnceStalledMayLeadAgain(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		bridge, stranded := followers[0], followers[1]
		bridge.drive.hungUntil = w.now + 5*time.Second
		w.write(leader, 1)
		w.pass(8 * time.Second)
		w.separate([]*machine{stranded}, never)
		w.mend(followers)
		w.pass(time.Second)
		w.await("the stranded voter has a session", func() string { return w.notReady(followers) })
	})
}

func TestServiceReturnsWithTheSpace(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
		w.write(leader, 100)
		for _, m := range w.machines {
			m.drive.disk.SetCapacity(m.drive.disk.Used() + spareBytes + w.plan.bound.MaxBacklogBytes - 2000)
		}
		w.pass(time.Second)
		w.startLoad(w.now + time.Second)
		last := w.ledger.last
		if w.pass(time.Second); w.report.Reached[string(api.NoSpace)] == 0 || w.ledger.last != last {
			w.failf("writes were not refused for lack of space")
		}
		w.insist(&api.Command{SetRetention: api.Retention{MaxBytes: 1}.Change()})
		w.write(leader, 1)
	})
}

package sim

import (
	"testing"
	"time"
)

// Two slow disks stop counting as unfit when the fast ones fall out of reach,
// which is just when the election begins.
func TestVotersThatBecomeFitDoNotSplitTheVote(t *testing.T) {
	schedule(t, 5, func(w *world, _ *machine, _ []*machine) {
		for range 20 {
			leader := w.leader()
			followers, term := without(w.machines, leader), leader.process.said.Term
			for _, m := range followers[:2] {
				m.drive.hungUntil = w.now + 2*time.Second
			}
			w.write(leader, 1)
			w.pass(w.between(2000*ms, 2200*ms))
			w.inject(faultNamed("pause"), []*machine{leader, followers[3]}, w.now+5*time.Second)
			w.pass(4900 * ms)
			if terms := w.leader().process.said.Term - term; terms != 1 {
				w.failf("the term rose by %d", terms)
			}
			w.pass(3 * time.Second)
		}
	})
}

// A vote waits for its sync. Meanwhile a voter with a better log comes in reach.
func TestAVoteIsJudgedAgainAsItLeaves(t *testing.T) {
	schedule(t, 3, func(w *world, best *machine, others []*machine) {
		for _, m := range others {
			m.kill()
		}
		w.submit(best.process, w.newWrite(w.load.gateways[0]).attempt())
		w.pass(100 * ms)
		best.kill()
		for _, m := range others {
			m.start()
		}
		var voter *machine
		for deadline := w.now + patience; voter == nil && w.now < deadline; w.pass(ms / 10) {
			for _, m := range others {
				if m.process.asked != [maxMachines]logEnd{} {
					voter = m
				}
			}
		}
		voter.drive.hungUntil = never
		w.pass(20 * ms)
		best.start()
		w.await("the better log is in reach", func() string {
			if !voter.process.heard[best.number].GetCanLead() {
				return "it is not"
			}
			return ""
		})
		voter.drive.hungUntil = 0
		w.passUntil("new leader")
		if w.pass(100 * ms); w.leader() != best {
			w.failf("%s leads, and %s has the best log", w.leader(), best)
		}
	})
}

// busyFor keeps entries flowing from the leader.
func (w *world) busyFor(length time.Duration) {
	for end := w.now + length; w.now < end; w.pass(5 * ms) {
		w.submit(w.leader().process, w.newWrite(w.load.gateways[0]).attempt())
	}
}

func TestASteadyLeaderIsSoonReplacedAndAnUnsteadyOneIsNot(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.busyFor(20 * time.Second)
		term := leader.process.said.Term
		w.inject(faultNamed("pause"), []*machine{leader}, w.now+time.Second)
		if w.pass(280 * ms); followers[0].process.said.Term == term {
			w.failf("no election has begun")
		}
		w.pass(2 * time.Second)

		leader, term = w.leader(), w.leader().process.said.Term
		for range 5 {
			w.inject(faultNamed("pause"), []*machine{leader}, w.now+280*ms)
			w.pass(400 * ms)
			w.busyFor(2 * time.Second)
		}
		if now := w.leader().process.said.Term; now != term {
			w.failf("short pauses raised the term from %d to %d", term, now)
		}
	})
}

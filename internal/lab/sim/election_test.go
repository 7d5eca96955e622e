//go:build extras

package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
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

// askTogether holds back what two voters say to each other until both have asked for
// a pre-vote, and then delivers it all at once.
func (w *world) askTogether(pair []*machine) {
	const hold = 250 * ms // over a round of turns, and under a timeout
	w.onPaths(pair, pair, func(p *path) { p.stallUntil = w.now + hold })
	w.pass(hold)
}

func TestOfTwoVotersThatAskTogetherOneGoesOn(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		term := leader.process.said.Term
		leader.kill()
		w.askTogether(followers)
		w.passUntil("new leader")
		if w.pass(100 * ms); w.leader().process.said.Term != term+1 {
			w.failf("the term rose by %d", w.leader().process.said.Term-term)
		}
	})
}

// Two voters have asked for too long to give way, and their disks have just come out of a hang.
func TestASplitVoteIsSoonRetried(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		term := leader.process.said.Term
		w.inject(faultNamed("hung disk"), followers, w.now+2*time.Second)
		w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
		w.pass(100 * ms)
		w.separate(followers[:1], w.now+2*time.Second)
		leader.kill()
		w.pass(2 * time.Second)
		for followers[0].process.heard[followers[1].number] == nil || followers[1].process.heard[followers[0].number] == nil {
			w.pass(ms / 10)
		}
		w.askTogether(followers)
		w.pass(500 * ms)
		if _, ok := w.ledger.leaders[term+2]; !ok {
			w.failf("nobody won the term after the split:\n%s", w.describe())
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

// A term begins while both disks stall, and its request for a vote is then lost.
func TestAnElectionsWaitEndsWithTheStallThatItAllowedFor(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		w.inject(faultNamed("hung disk"), followers, never)
		w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
		w.pass(6 * time.Second)
		term := leader.process.said.Term
		leader.losePower(never)
		w.await("a term begins", func() string {
			if max(followers[0].process.said.Term, followers[1].process.said.Term) == term {
				return "none has"
			}
			return ""
		})
		w.mend(followers)
		w.cut(followers, followers, w.now+200*ms, wire.Control)
		mendedAt := w.now
		if w.write(followers[0], 1); w.now-mendedAt > 5*time.Second {
			w.failf("a healthy majority took %v to commit", w.now-mendedAt)
		}
	})
}

// The near voters have shorter waits, so with the hung one's pre-vote they would begin every term, and win none.
func TestAHungDiskHelpsNobodyToOutrunAFarVoterWithTheBestLog(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
		far, hung := followers[0], followers[1]
		w.plan.distant[far.number] = true
		w.pass(5 * time.Second)
		w.cut([]*machine{leader}, followers[1:], never, wire.Bulk)
		w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
		w.pass(100 * ms)
		hung.drive.hungUntil = never
		leader.kill()
		w.write(far, 1)
	})
}

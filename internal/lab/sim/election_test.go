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

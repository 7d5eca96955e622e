package sim

import (
	"testing"
	"time"
)

func TestAfterAPowerCutTheLongestLogWinsThoughItsReleaseKnowsNoProofs(t *testing.T) {
	scheduleFrom(t, foundBelowLevel4, 3, func(w *world, old *machine, followers []*machine) {
		w.write(old, 2)
		for _, m := range followers {
			m.backUp()
		}
		w.separate(followers[1:], never)
		w.write(old, 2)
		w.stopForWork(w.machines)
		followers[0].rollBack()
		old.knowsNoProofs = true
		w.blackOut(never)
		w.mend(w.machines)
		w.write(followers[1], 1)
		old.knowsNoProofs = false
		w.finishUpgrade()
	})
}

func TestAReleaseThatKnowsNoProofsIsNotElectedWithAShorterLog(t *testing.T) {
	for name, holderRuns := range map[string]bool{"the holder is down": false, "the holder cannot win": true} {
		t.Run(name, func(t *testing.T) {
			scheduleFrom(t, foundBelowLevel4, 3, func(w *world, holder *machine, followers []*machine) {
				forgetful, old := followers[0], followers[1]
				forgetful.backUp()
				w.pass(time.Second)
				w.separate([]*machine{old}, never)
				w.write(holder, 2)
				w.stopForWork(w.machines)
				forgetful.rollBack()
				old.knowsNoProofs = true
				w.blackOut(never)
				if w.mend([]*machine{forgetful, old}); holderRuns {
					w.mend([]*machine{forgetful, holder})
				}
				w.expectNoCommit(old)
				old.knowsNoProofs = false
				w.finishUpgrade()
			})
		})
	}
}

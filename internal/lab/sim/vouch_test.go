package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// The first vouch's winner has applied nothing of its term, which on some seeds is higher than the second's.
func TestAForgottenVouchOverridesNoLaterOne(t *testing.T) {
	scheduleSeeds(t, 12, (*world).found, 3, func(w *world, leader *machine, followers []*machine) {
		winner, forgetful, third := leader, followers[0], followers[1]
		winner.backUp()
		forgetful.backUp()
		w.blackOut(never)
		w.isolate(winner, forgetful)
		w.pass(time.Second)
		first := &wire.Vouch{Without: []string{third.name}, Rights: &wire.Rights{TokenSha256: founderToken[:], KeysConfirmed: true}}
		w.passWhile("nobody wins", func() bool {
			winner, forgetful = forgetful, winner
			leader.process.node.Vouch(first)
			return winner.process.node.Status().Leader != winner.name
		})
		forgetful.rollBack() // before the epoch's first entry reaches it
		w.isolate(forgetful, third)
		w.pass(5 * time.Second)
		if answer := w.vouch(third, winner); !answer.Done {
			w.failf("the second vouch got %v", answer)
		}
		w.write(third, 2)
		term := third.process.node.Status().Term
		w.mend(w.machines)
		w.pass(5 * time.Second)
		if w.write(third, 2); third.process.node.Status().Term != term {
			w.failf("%s has unseated the leader:\n%s", winner, w.describe())
		}
		winner.wipe() // as the runbook says for a fork
	})
}

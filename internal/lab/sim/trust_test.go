package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// The voter reaches only a bare majority, and no leader, but the follower has one.
func TestAVoterThatStartsOutOfTheLeadersReachDeposesNobody(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		starting, lead := followers[:1], []*machine{leader}
		term := leader.process.said.Term
		starting[0].kill()
		w.cut(starting, lead, w.now+6*time.Second, wire.Control, wire.Bulk)
		w.cut(lead, starting, w.now+6*time.Second, wire.Control, wire.Bulk)
		starting[0].start()
		w.pass(5 * time.Second)
		if said := starting[0].process.said; said.Phase != string(api.PhaseFollower) || said.Term > term+1 {
			w.failf("the term was %d:\n%s", term, w.describe())
		}
	})
}

func trustOwnDisks(p *plan) { p.trustOwnDisk = true }

func TestABareMajorityThatTrustsItsDisksCommitsSoonAfterAPowerCut(t *testing.T) {
	for _, validators := range []int{3, 5, 9} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			t.Parallel()
			scheduleSeeds(t, 10, (*world).found, validators, func(w *world, _ *machine, followers []*machine) {
				for _, m := range w.machines {
					m.losePower(never)
				}
				w.pass(time.Second)
				w.plan.syncDelay = 100 * ms
				for _, m := range followers[:validators/2+1] {
					w.pass(w.between(0, 500*ms))
					w.mend([]*machine{m})
				}
				back := w.now
				if w.write(followers[0], 1); w.now-back > 5*time.Second {
					w.failf("a healthy majority took %v to commit", w.now-back)
				}
			}, trustOwnDisks)
		})
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// Raft gives a successor one election timeout, and a current voter may be further behind than that.
func TestAMoveWaitsForASuccessorWhoseSyncIsSlow(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		next := followers[0]
		next.drive.slowUntil, next.drive.slowBy = w.now+100*ms, 1400*ms
		w.sendOnce(&api.Command{MoveLeader: &api.Named{Name: next.name}}, nil)
		if w.pass(3 * time.Second); w.leader() != next {
			w.failf("%s was to hand over to %s, and %s leads", leader, next, w.leader())
		}
	})
}

func TestAMoveWaitsForASuccessorThatIsBehindForAMoment(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		next := followers[0]
		next.drive.hungUntil = w.now + 3*time.Second
		w.write(leader, 1)
		w.pass(2 * time.Second)
		w.try(leader.process, w.newCommand(&api.Command{MoveLeader: &api.Named{Name: next.name}}), nil)
		if w.pass(6 * time.Second); w.leader() != next {
			w.failf("%s was to hand over to %s, and %s leads", leader, next, w.leader())
		}
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestACommandDoesNotWaitForALeaderThatWasReplaced(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		leader.process.pausedUntil = never
		var failure error
		w.try(followers[0].process, w.newCommand(&api.Command{SetBound: &w.plan.bound}), func(_ api.CommandResult, err error) { failure = err })
		if w.pass(time.Second); api.ReasonOf(failure) != api.LeaderLost {
			w.failf("after the election, the command has got %v", failure)
		}
	})
}

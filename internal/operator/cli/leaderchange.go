package cli

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

// leaderChangeLimit is how soon commits resume after a change of leader.
const leaderChangeLimit = 3 * time.Second

// AfterLeaderChange gathers the overview again while the lead may only be changing hands, since that is no outage.
func AfterLeaderChange(ctx context.Context, gather func() (*Overview, error)) (*Overview, error) {
	for began := time.Now(); ; {
		overview, err := gather()
		if err != nil || !overview.betweenLeaders() || time.Since(began) >= leaderChangeLimit || !pause.For(ctx, pollEvery) {
			return overview, err
		}
	}
}

// betweenLeaders reports whether the leader is handing over, or no validator takes writes though a majority is there to elect one.
func (o *Overview) betweenLeaders() bool {
	var members, voting int
	for _, v := range o.Validators {
		if !v.Replica {
			members++
		}
		if v.Voter && v.Reachable && (v.Phase == api.PhaseLeader || v.Phase == api.PhaseFollower) {
			voting++
		}
	}
	return o.Flow.Stopped == api.NoLeader || !o.Ready && 2*voting > members
}

// Moved returns Await's check for a move of the lead that has just been asked for, from one validator to another, or to any if that
// is empty. A leader gives a handover up if its successor stalls, so the check asks again, but never while one is under way.
func Moved(from, to string, askAgain func() error) func(*Overview) error {
	askedAt := time.Now()
	var refusal error
	return func(o *Overview) error {
		if o.Leader == to || to == "" && o.Leader != from {
			return nil
		}
		if !o.betweenLeaders() && time.Since(askedAt) >= leaderChangeLimit {
			refusal = askAgain()
			askedAt = time.Now()
		}
		if refusal != nil { // which may pass, like the stall
			return api.Errorf(api.CatchingUp, "the lead has not moved as asked; %s has it, and asking again failed: %v", o.Leader, refusal)
		}
		return api.Errorf(api.CatchingUp, "the lead has not moved as asked; %s has it", o.Leader)
	}
}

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

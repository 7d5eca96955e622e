package state

import "github.com/weirlog/weir/internal/network/wire"

// AloneAfterRecovery reports whether no other listed validator has got a vote since a recovery or a
// restore. The one voter cannot tell that from a snapshot of its disk, which the others have left behind.
func AloneAfterRecovery(c *wire.Cluster) bool {
	return c.GetRegrowing() && len(c.Conf.GetVoters()) == 1
}

// AwaitsRejoins reports whether too few validators have got their votes back since a recovery or
// a restore: a majority of the voters would then be a minority of the validators.
func AwaitsRejoins(c *wire.Cluster) bool {
	return c.GetRegrowing() || c.GetRoster().Voters() < VotersNeeded(c.GetRoster(), 0)
}

// VotersNeeded is how many voters it takes for their majority to be one of all validators, once so many voters have left.
// Those that were added since the recovery count only when they vote, as in any cluster.
func VotersNeeded(roster *wire.Roster, leaving int) int {
	validators := roster.Voters() - leaving
	for _, m := range roster.GetMembers() {
		if m.Recovered && m.Voter == 0 && !m.Replica {
			validators++
		}
	}
	return validators / 2 * 2
}

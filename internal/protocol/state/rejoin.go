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
	return c.GetRegrowing() || c.GetRoster().Voters() < VotersNeeded(c.GetRoster(), nil)
}

// VotersNeeded is how many voters it takes for their majority to be one of all validators, but for one that may be leaving.
//
// Those that were added since the recovery count only when they vote, as in any cluster. Their votes must not stop
// writes, so from then on one validator may always be absent. Half of all then hold each write, which outlasts any minority.
func VotersNeeded(roster *wire.Roster, leaving *wire.Member) int {
	validators, added := 0, false
	for _, m := range roster.GetMembers() {
		if m != leaving && (m.Voter != 0 || m.Recovered && !m.Replica) {
			validators, added = validators+1, added || !m.Recovered
		}
	}
	if added {
		return validators - 1
	}
	return validators / 2 * 2
}

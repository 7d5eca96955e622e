package state

import (
	"slices"

	"github.com/weirlog/weir/internal/network/wire"
)

// AloneAfterRecovery reports whether no other listed validator has got a vote since a recovery or a
// restore. The one voter cannot tell that from a snapshot of its disk, which the others have left behind.
func AloneAfterRecovery(c *wire.Cluster) bool {
	return c.GetRegrowing() && len(c.Conf.GetVoters()) == 1
}

// AwaitsRejoins reports whether no majority of the validators have got their votes back since a recovery or a restore.
func AwaitsRejoins(c *wire.Cluster) bool { return c.GetRegrowing() }

// counts is true of voters, and of validators that have yet to rejoin after a recovery.
// One that was added later counts only once it votes, as in any cluster.
func counts(m *wire.Member) bool { return m.Voter != 0 || m.Recovered && !m.Replica }

// Copies is a majority of all validators, but for one that may be leaving. So many must
// hold a write before anyone is told of it. While some have not rejoined, Raft commits on fewer.
func Copies(roster *wire.Roster, leaving *wire.Member) int {
	validators := 0
	for _, m := range roster.GetMembers() {
		if m != leaving && counts(m) {
			validators++
		}
	}
	return validators/2 + 1
}

// CommitsOnTooFew reports whether a cluster takes writes, and Raft commits them with fewer than Copies.
func CommitsOnTooFew(c *wire.Cluster) bool {
	return !AwaitsRejoins(c) && c.GetRoster().Majority() < Copies(c.GetRoster(), nil)
}

// Held follows how much of the committed log has its Copies, in indexes or in positions.
type Held struct {
	through uint64
	// awaited is the last that Raft may have committed on too few, and tooFew whether it may do so again.
	awaited uint64
	tooFew  bool
}

// Advance returns the part of committed that has its Copies. It asks what each member holds only if Raft's word is not enough.
func (h *Held) Advance(c *wire.Cluster, committed uint64, holds func(*wire.Member) uint64) uint64 {
	tooFew := CommitsOnTooFew(c)
	if tooFew || h.tooFew {
		h.awaited = committed
	}
	if h.tooFew = tooFew; h.through < h.awaited {
		var all []uint64
		for _, m := range c.Roster.Members {
			if counts(m) {
				all = append(all, holds(m))
			}
		}
		slices.Sort(all)
		h.through = max(h.through, min(committed, all[len(all)-Copies(c.Roster, nil)]))
	}
	if h.through >= h.awaited {
		h.through = committed
	}
	return min(h.through, committed)
}

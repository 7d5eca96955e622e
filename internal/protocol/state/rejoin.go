package state

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/network/wire"
)

// ErrCommandsNotHeld refuses to show what a command has set, while its answer may be waiting.
var ErrCommandsNotHeld = hint.Errorf(api.CatchingUp, hint.CatchUp, "a majority of all validators are not known to hold the latest commands, "+
	"since some have not rejoined after a recovery; start the others, or remove those that are gone")

// AloneAfterRecovery reports whether no other listed validator has got a vote since a recovery or a
// restore. The one voter cannot tell that from a snapshot of its disk, which the others have left behind.
func AloneAfterRecovery(c *wire.Cluster) bool {
	return c.GetRegrowing() && len(c.Conf.GetVoters()) == 1
}

// AwaitsRejoins reports whether no majority of the validators have got their votes back since a recovery or a restore.
func AwaitsRejoins(c *wire.Cluster) bool { return c.GetRegrowing() }

// ChangesMembers is true of the commands that count on Raft's word, since they are the way out when too few validators run.
func ChangesMembers(c *api.Command) bool {
	return c != nil && (c.AddValidator != nil || c.RemoveValidator != nil)
}

// surelyCounts is true of voters, and of validators that have yet to rejoin after a recovery.
// One that was added later counts only once it votes, as in any cluster.
func surelyCounts(m *wire.Member) bool { return m.Voter != 0 || m.Recovered && !m.Replica }

// counts is also true where a log of release 0.3.0 does not say which of the two a member is.
func counts(c *wire.Cluster, m *wire.Member) bool {
	return surelyCounts(m) || !m.Replica && recoveredUnmarked(c) && m.NewInEpoch != c.BaseEpoch()
}

// recoveredUnmarked reports whether the epoch may have been begun by release 0.3.0 or earlier, which marks no member.
func recoveredUnmarked(c *wire.Cluster) bool {
	return Restored(c) && !slices.ContainsFunc(c.Roster.Members, (*wire.Member).GetRecovered)
}

// MarksNewcomer reports whether a command's guard should say so. Only a recovered log has a use for the mark.
func MarksNewcomer(c *wire.Cluster, command *api.Command) bool {
	return command.AddValidator != nil && Restored(c)
}

// addNewcomer runs an AddValidator, and marks the member unless it was already to vote.
// No command's result may depend on the mark, since a validator that ran release 0.3.0 lacks it.
func (s *State) addNewcomer(c *api.Command) (api.CommandResult, error) {
	draft, was := s.draft(), s.Cluster().Roster.Member(c.AddValidator.Name)
	result, err := s.changeCluster(draft, c)
	if err != nil {
		return result, err
	}
	if was == nil || was.Replica {
		draft.Roster.Member(c.AddValidator.Name).NewInEpoch = draft.BaseEpoch()
	}
	s.cluster.Store(draft)
	return result, nil
}

// Copies is how many must hold a write before anyone is told of it. While some have not rejoined, Raft commits
// on fewer. It is a majority of those that surely count, and more than any minority of all the Counted.
func Copies(c *wire.Cluster, roster *wire.Roster, leaving *wire.Member) int {
	return max(Counted(nil, roster, leaving)/2+1, (Counted(c, roster, leaving)+1)/2)
}

// Counted is the voters and those that have yet to rejoin after a recovery, but for
// one that may be leaving. The roster may be newer than the cluster's. With no cluster, it is those that surely count.
func Counted(c *wire.Cluster, roster *wire.Roster, leaving *wire.Member) (validators int) {
	for _, m := range roster.GetMembers() {
		if m != leaving && counts(c, m) {
			validators++
		}
	}
	return validators
}

// CommitsOnTooFew reports whether a cluster takes writes, and Raft commits them with fewer than Copies.
func CommitsOnTooFew(c *wire.Cluster) bool {
	return !AwaitsRejoins(c) && c.GetRoster().Majority() < Copies(c, c.GetRoster(), nil)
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
			if counts(c, m) {
				all = append(all, holds(m))
			}
		}
		slices.Sort(all)
		h.through = max(h.through, min(committed, all[len(all)-Copies(c, c.Roster, nil)]))
	}
	if h.through >= h.awaited {
		h.through = committed
	}
	return min(h.through, committed)
}

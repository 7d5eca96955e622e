package state

// If a former majority go back to snapshots of their whole machines, they pass for the cluster after a power cut. Within one epoch
// it therefore always takes more old disks than a minority of the present voters, beside any of removed validators. See journal/snapshots-from-before-a-growth.md.

import (
	"cmp"
	"math"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// fewestToFork is how many old disks, from any time in this epoch, it would take to go on unaided.
// Such folders need a majority of their voters, and wait if half of the validators that they list could be away.
func fewestToFork(c *wire.Cluster) uint32 {
	fewest := cmp.Or(c.FewestToFork, math.MaxUint32)
	if voters := Counted(c, c.Roster, nil); voters > 1 { // a sole voter never goes on unaided
		fewest = min(fewest, uint32(max(voters/2+1, (c.Roster.Validators()+1)/2)))
	}
	return fewest
}

// noteSize comes before any change that may raise fewestToFork.
func noteSize(draft *wire.Cluster) {
	if fewest := fewestToFork(draft); draft.Level() >= record.Level6 && fewest != math.MaxUint32 {
		if draft.FewestToFork = fewest; draft.Elders == nil {
			for _, m := range draft.Roster.Members {
				if counts(draft, m) {
					draft.Elders = append(draft.Elders, m.Name)
				}
			}
		}
	}
}

// Old folders go on unaided only with every voter that they list, and the elders are among those at any time in the epoch.
// So one elder that remembers a later entry stops them, however many removed validators join in.

// Lagging counts the elders that stay, and whose disks are not known to hold an entry from after the last change of members.
// One that has yet to rejoin has no old folder to go on with.
func Lagging(c *wire.Cluster, leaving *wire.Member, holds func(name string) bool) (lagging uint32) {
	for _, name := range c.Elders {
		if name != leaving.Name && c.Roster.Member(name).GetVoter() != 0 && !holds(name) {
			lagging++
		}
	}
	return lagging
}

// witnesses is how many elders would have to forget a removal.
func witnesses(c *wire.Cluster, leaving string, lagging uint32) int {
	if slices.Contains(c.Elders, leaving) {
		lagging++
	}
	return len(c.Elders) - int(lagging)
}

// AwaitsEpochToLeave reports whether a member's removal would leave no more witnesses than may go back to old disks.
func AwaitsEpochToLeave(c *wire.Cluster, m *wire.Member, lagging uint32) bool {
	return len(c.GetElders()) > 0 && m.GetLeaving() && !m.Replica && witnesses(c, m.Name, lagging) <= (Counted(c, c.Roster, m)-1)/2
}

func noteRemoval(draft *wire.Cluster, change *wire.MemberChange) {
	if len(draft.Elders) > 0 {
		draft.FewestToFork = min(draft.FewestToFork, uint32(max(witnesses(draft, change.Name, change.Lagging), 1)))
		draft.Elders = slices.DeleteFunc(draft.Elders, func(name string) bool { return name == change.Name })
	}
}

// AwaitsGrowth reports whether a member can get its first vote only in a new epoch.
func AwaitsGrowth(c *wire.Cluster, m *wire.Member) bool {
	if c == nil || m == nil || m.Replica || m.Leaving || counts(c, m) {
		return false
	}
	return uint32(Counted(c, c.Roster, nil)/2) >= fewestToFork(c)
}

// NeedsEpochToGrow reports whether that will be so of some listed validator.
func NeedsEpochToGrow(c *wire.Cluster) bool {
	return uint32((c.Roster.Validators()-1)/2) >= fewestToFork(c)
}

// mayNeedEpochToLeave reports whether a removal may wait for an epoch. The state does not say which elders lag, so it
// takes as many as a removal can do without.
func mayNeedEpochToLeave(c *wire.Cluster) bool {
	return slices.ContainsFunc(c.Roster.Members, func(m *wire.Member) bool {
		return AwaitsEpochToLeave(c, m, uint32(Counted(c, c.Roster, m)-1)/2)
	})
}

// grow leaves the epoch to the next leader, since one must be a term's first entry.
func grow(draft *wire.Cluster) (api.CommandResult, error) {
	if draft.EpochDue = NeedsEpochToGrow(draft) || mayNeedEpochToLeave(draft); !draft.EpochDue {
		return done("no change of validators waits for epoch %d to end, so this begins no other", draft.Epoch)
	}
	return done("an election now begins a new epoch, with nothing lost; `weir status` shows its number, and the changes of validators then go on")
}

// BeginLosslessEpoch returns the command with which a leader that holds every acknowledged write begins its term.
// That is an entry like any other, which a later leader may override until it has committed.
func BeginLosslessEpoch(epoch uint64, last record.Mark) *wire.Command {
	command := BeginEpoch(epoch, last.Position, last)
	command.BeginEpoch.Lossless = true
	return command
}

// neverLost reports whether no epoch so far can have undone anything.
func neverLost(c *wire.Cluster) bool {
	return !Restored(c) && !slices.ContainsFunc(c.Recoveries, func(r *wire.Recovery) bool { return !r.Lossless })
}

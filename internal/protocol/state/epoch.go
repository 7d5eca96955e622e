package state

import (
	"math"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// leastDrawnEpoch is above the epochs of releases up to 0.4.0, which were times in milliseconds.
// Twice as much is still exact in every language's JSON numbers.
const leastDrawnEpoch = 1 << 52

// EpochTerms is more terms than any epoch's elections use. One that begins inside the log skips at least so many.
const EpochTerms = 1 << 24

// NewEpoch makes an epoch's identity from a random number.
func NewEpoch(random uint64) uint64 { return leastDrawnEpoch + random%leastDrawnEpoch }

// BeginEpoch returns the command with which a leader that may lack acknowledged writes begins its term.
// It knows the log to be committed through a position, and last is its last entry of an earlier term.
func BeginEpoch(random, committed uint64, last record.Mark) *wire.Command {
	return &wire.Command{BeginEpoch: &wire.Recovery{
		Epoch: NewEpoch(random), KeptThrough: committed, Cut: committed == last.Position,
		LastTerm: last.Term, LastPosition: last.Position, InLog: true,
	}}
}

func (s *State) beginEpoch(r *wire.Recovery, rights *wire.Rights) {
	draft := s.draft()
	descend(draft, r)
	s.setConsumers(s.Consumers().stopped(s.Level(), math.MaxUint64)) // this log holds all that its own entries call read
	Grant(draft, rights)
	for _, m := range draft.Roster.Members {
		if kept := rights.GetMembers(); len(kept) > 0 && !slices.Contains(kept, m.Name) {
			m.Leaving, draft.Roster.Index = true, s.index
		}
	}
	s.cluster.Store(draft)
}

// Restored reports whether a cluster comes from a restore or a forced recovery.
func Restored(c *wire.Cluster) bool { return c.BaseEpoch() != 0 && c.BaseEpoch() != api.FirstEpoch }

// descend moves a cluster into a child of its epoch.
func descend(c *wire.Cluster, child *wire.Recovery) {
	if c.InLogFrom = c.BaseEpoch(); !child.InLog {
		c.InLogFrom = 0
	}
	child.FromEpoch, c.Epoch = c.Epoch, child.Epoch
	c.Recoveries = append(c.Recoveries[max(0, len(c.Recoveries)+1-api.MaxRecoveries):], child)
	if hasBackup(c) {
		// The backup may hold records that are lost, so retention waits for the next to report.
		c.Backup, c.BackedUp = &wire.Backup{}, 0
	}
}

// InfoOf returns what a cluster's state says of its log and that log's history.
func InfoOf(c *wire.Cluster) api.Info {
	info := api.Info{
		LogID: api.LogID(c.LogId), Epoch: c.Epoch, Signatures: api.Scheme(c.Signatures),
		Level: uint32(c.Level()), UpgradedAt: api.TimeOf(c.UpgradedUnixMilli),
	}
	for _, r := range c.Recoveries {
		info.Recoveries = append(info.Recoveries, api.Recovery{
			Epoch: r.Epoch, FromEpoch: r.FromEpoch, KeptThrough: r.KeptThrough, Cut: r.Cut,
			LastTerm: r.LastTerm, LastPosition: r.LastPosition, InLog: r.InLog,
		})
	}
	return info
}

// described is a cluster and its InfoOf.
type described struct {
	cluster *wire.Cluster
	info    api.Info
}

// Info is InfoOf the present state, or zero if there is no log yet. Its Recoveries must not be changed.
// It is cheap, since every request looks at the epoch.
func (s *State) Info() api.Info {
	cluster, last := s.Cluster(), s.described.Load()
	if cluster == nil {
		return api.Info{}
	}
	if last == nil || last.cluster != cluster {
		last = &described{cluster, InfoOf(cluster)}
		s.described.Store(last)
	}
	return last.info
}

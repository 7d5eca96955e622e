package state

import (
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// EpochTerms is more terms than any epoch's elections use. One that begins inside the log skips at least so many.
const EpochTerms = 1 << 24

// NextEpoch returns a new epoch that follows all that a cluster has been in, and any others.
func NextEpoch(c *wire.Cluster, now time.Time, random uint64, others ...uint64) uint64 {
	known := append(slices.Clone(others), c.GetEpoch())
	for _, r := range c.GetRecoveries() {
		known = append(known, r.FromEpoch)
	}
	return api.NextEpoch(now.UnixMicro(), random, known...)
}

// NextEpochInLog is NextEpoch for a leader, whose followers may run the release before. That gives a dated epoch other
// Kafka offsets, and may follow it with a random one. So the epoch is random too, unless it must follow one by its number.
func NextEpochInLog(c *wire.Cluster, now time.Time, random, after uint64, others ...uint64) uint64 {
	if LevelNeeded(c) < record.Level6 && after == 0 && !api.EpochIsDated(c.GetEpoch()) && !slices.ContainsFunc(others, api.EpochIsDated) {
		return api.LeastDrawnEpoch + random%api.LeastDrawnEpoch
	}
	return NextEpoch(c, now, random, append(slices.Clone(others), after)...)
}

// BeginEpoch returns the command with which a leader that may lack acknowledged writes begins its term.
// It knows the log to be committed through a position, and last is its last entry of an earlier term.
func BeginEpoch(epoch, committed uint64, last record.Mark) *wire.Command {
	return &wire.Command{BeginEpoch: &wire.Recovery{
		Epoch: epoch, KeptThrough: committed, Cut: committed == last.Position,
		LastTerm: last.Term, LastPosition: last.Position, InLog: true,
	}}
}

func (s *State) beginEpoch(r *wire.Recovery, rights *wire.Rights) {
	draft := s.draft()
	if descend(draft, r); r.Lossless {
		noteSize(draft) // for a removal that waits
		s.cluster.Store(draft)
		s.restoreDeadlines(s.Deadlines().encode())
		return
	}
	s.setConsumers(s.Consumers().stopped(s.Level(), math.MaxUint64)) // this log holds all that its own entries call read
	Grant(draft, rights)
	noteSize(draft)
	for _, m := range draft.Roster.Members {
		if kept := rights.GetMembers(); len(kept) > 0 && !slices.Contains(kept, m.Name) {
			m.Leaving, draft.Roster.Index = true, s.index
		}
	}
	s.cluster.Store(draft)
	s.restoreDeadlines(withoutFloors(s.Deadlines().encode()))
}

// Restored reports whether a cluster comes from a restore or a forced recovery.
func Restored(c *wire.Cluster) bool { return c.BaseEpoch() != 0 && c.BaseEpoch() != api.FirstEpoch }

// descend moves a cluster into a child of its epoch.
func descend(c *wire.Cluster, child *wire.Recovery) {
	if c.InLogFrom = c.BaseEpoch(); !child.InLog {
		c.InLogFrom = 0
	}
	child.FromEpoch, c.Epoch, c.FewestToFork, c.Elders, c.EpochDue = c.Epoch, child.Epoch, 0, nil, false
	c.Recoveries = append(c.Recoveries[max(0, len(c.Recoveries)+1-api.MaxRecoveries):], child)
	if hasBackup(c) && !child.Lossless {
		// The backup may hold records that are lost, so retention waits for the next to report.
		c.Backup, c.BackedUp = &wire.Backup{}, 0
	}
}

// InfoOf returns what a cluster's state says of its log and that log's history.
func InfoOf(c *wire.Cluster) api.Info {
	info := api.Info{
		LogID: api.LogID(c.LogId), Epoch: c.Epoch, Signatures: api.Scheme(c.Signatures),
		Level: uint32(c.Level()), UpgradedAt: api.TimeOf(c.UpgradedUnixMilli), Stretches: endedStretches(c),
	}
	for _, r := range c.Recoveries {
		info.Recoveries = append(info.Recoveries, api.Recovery{
			Epoch: r.Epoch, FromEpoch: r.FromEpoch, KeptThrough: r.KeptThrough, Cut: r.Cut,
			LastTerm: r.LastTerm, LastPosition: r.LastPosition, InLog: r.InLog, Lossless: r.Lossless, Moved: r.Moved,
		})
	}
	return info
}

// described is a cluster, its InfoOf and its present stretch.
type described struct {
	cluster *wire.Cluster
	info    api.Info
	stretch api.Stretch
}

// Info is InfoOf the present state, or zero if there is no log yet. Its slices must not be changed.
// It is cheap, since every request looks at the epoch.
func (s *State) Info() api.Info { return s.describe().info }

var undescribed described

func (s *State) describe() *described {
	cluster, last := s.Cluster(), s.described.Load()
	if cluster == nil {
		return &undescribed
	}
	if last == nil || last.cluster != cluster {
		stretches := stretchesOf(cluster)
		last = &described{cluster, InfoOf(cluster), stretches[len(stretches)-1]}
		s.described.Store(last)
	}
	return last
}

package upkeep

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	// A file of the log may outlast its trim by one run, so each is a small part of the log. Sealed
	// runs are larger in a rush, since lookups must search them unmerged until it ends.
	runsInARetention, rushRunsInARetention = 8, 4
	leastRunBytes, largestTombstoneRun     = 1 << 20, 256 << 20
	// A retention this long outlasts any rush, so sealing can wait for its end.
	longRetentionBytes, longRetention = 128 << 30, 6 * time.Hour
	// By size, it must also last so long at the log's rate. A rush that reaches its own trims reads everything back.
	longestRush = 3 * time.Hour

	// While whole IDs are written, each record earns sealingPace bytes, which is a little under what
	// it needs for a flush and a sealed entry, and pacePerSpan more for each span that waits.
	// So a short queue stays, and the disk's load is even.
	sealingPace, pacePerSpan = 28, 6

	// A load that has only just fitted would tip over again, if the index were written beside it.
	holdAfterRush = 2 * time.Minute

	// The next trim is counted on for so long after the last, while entries keep coming.
	trimPatience, quietPatience = 30 * time.Second, time.Second
)

// planSealing has the index prepare for a retention's trims, from records that are still in
// memory. Tombstones cost next to nothing. Whole IDs wait for the end of a rush if they can.
func (u *Upkeep) planSealing(now time.Time, s *Situation) {
	x, cluster, rush := &u.indexing, u.options.State.Cluster(), !u.calm(now)
	if x.trimPoint != s.TrimPoint.Index {
		x.trimPoint, x.trimmedAt = s.TrimPoint.Index, now
	}
	plan := ids.Plan{
		Horizon: min(s.Horizon, s.Applied.Position), HorizonMilli: cluster.GetHorizon().GetUnixMilli(),
		Rate:       uint64(x.rate.records),
		Hold:       now.Sub(u.rushedAt) < holdAfterRush,
		Tombstones: state.RememberSeconds(cluster) == 0,
		Patient:    now.Sub(x.trimmedAt) < trimPatience && now.Sub(u.appliedAt) < quietPatience && !s.ShortOfSpace,
		FreeBytes:  u.FreeBytes(), ShortOfSpace: s.ShortOfSpace,
	}
	if s.Horizon > cluster.GetHorizon().GetPosition() { // a peer has told of it
		plan.HorizonMilli = u.options.State.Date().UnixMilli
	}
	if cluster.Level() < record.Level4 { // gateways may still send raw hashes, some of which would become limits
		plan.Horizon, plan.Tombstones = min(plan.Horizon, u.index.Forgotten()), false
	}

	bytes, age := cluster.GetRetainBytes(), cluster.GetRetainSeconds()
	short := bytes > 0 && bytes < max(longRetentionBytes, int64(x.rate.steadyBytes*longestRush.Seconds())) ||
		age > 0 && age < int64(longRetention.Seconds())
	retained := max(u.inspections.logBytes, runsInARetention*leastRunBytes)
	if bytes > 0 && (age == 0 || bytes < retained) {
		retained = bytes
	}
	switch {
	case !retains(cluster) || !s.Running || s.ShortOfSpace || s.IndexPastLog:
	case plan.Tombstones:
		plan.RunBytes = 1 + int(min(retained/runsInARetention, largestTombstoneRun))
	case !rush:
		plan.RunBytes = 1 + int(retained/runsInARetention)
	case short && !u.putsOffSealing(now, s):
		plan.RunBytes = 1 + int(retained/rushRunsInARetention)
	}
	u.index.SetPlan(plan)

	waiting := float64(u.index.Gathered()) / float64(u.index.Span())
	if x.perRecord = flushingPace; plan.RunBytes > 0 && (!plan.Tombstones || waiting > 1.0/8) {
		x.perRecord = sealingPace + pacePerSpan*waiting
	}
}

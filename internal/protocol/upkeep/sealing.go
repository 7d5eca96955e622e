package upkeep

import "time"

const (
	// Up to two runs are not yet sealed when a rush begins, so each is a small part of the log.
	// Those written in a rush are larger, since lookups must search them unmerged until it ends.
	runsInARetention, rushRunsInARetention = 16, 4
	// heldSpans is how much of a rush is gathered in memory before any of it is written.
	// That is over a minute on the reference disk, for 96 MiB.
	heldSpans = 3
	// A retention this long outlasts any rush, so sealing can wait for its end.
	longRetentionBytes, longRetention = 128 << 30, 6 * time.Hour

	// While runs are written, each record earns sealingPace bytes, which is a little under what
	// it needs for a flush and a sealed entry, and pacePerSpan more for each span that waits.
	// So a short queue stays, and the disk's load is even.
	sealingPace, pacePerSpan = 28, 3
)

// planSealing has the index seal ahead of a retention, from records that are still in
// memory. A rush begins by holding the entries there, so that a short one pays nothing.
// One that outgrows that writes them as they come, unless the retention will outlast it.
func (u *Upkeep) planSealing(now time.Time, s *Situation) {
	x, cluster, rush := &u.indexing, u.options.State.Cluster(), !u.calm(now)
	sealed, span := u.index.Sealed(), u.index.Span()
	x.outgrown = rush && (x.outgrown || s.Applied.Position > sealed+heldSpans*span)
	x.overtaken = rush && (x.overtaken || s.TrimPoint.Position > sealed)

	bytes, age := cluster.GetRetainBytes(), time.Duration(cluster.GetRetainSeconds())*time.Second
	short := bytes > 0 && bytes < longRetentionBytes || age > 0 && age < longRetention
	able := (bytes > 0 || age > 0) && s.Running && !s.ShortOfSpace && s.Applied.Position >= u.index.Covered()
	retained := s.Applied.Position - min(s.TrimPoint.Position, s.Applied.Position)

	var runWrites uint64 // none are gathered
	hold := rush && !x.overtaken && !x.outgrown
	switch {
	case able && (!rush || hold):
		runWrites = 1 + retained/runsInARetention
	case able && (short || x.overtaken):
		runWrites = 1 + retained/rushRunsInARetention
	}
	u.index.SealAhead(runWrites, hold)
	if x.perRecord = flushingPace; runWrites > 0 && !hold {
		x.perRecord = sealingPace + pacePerSpan*float64(u.index.Gathered())/float64(span)
	}
}

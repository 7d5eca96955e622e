package rank

import "time"

const (
	// The log's sync may wait for one of upkeep, and a change waits for two such turns: the one under way, and its own.
	syncsPerTurn, syncsPerWait = 2, 4
	// mostTurns has one more between those, in which the gauge times a bare sync.
	mostTurns = 3
	// mostRemembered leaves time to replace a leader whose disk stays hung when the others recover.
	mostRemembered = 2 * time.Second
	// A shorter sync than gaugedFrom is not judged by its bytes, since the gauge is wrong for a while after all disks have slowed.
	gaugedFrom = 2500 * time.Millisecond
)

// Wait describes the oldest change that a disk has yet to store.
type Wait struct {
	// Length is all of it, and Turn the part since the disk last finished a sync. LastSync is how long that one took.
	Length, Turn, LastSync time.Duration
	// The sync under way should take Bare, and ForBytes more.
	Bare, ForBytes time.Duration
}

// Lapped reports whether one sync has taken far longer than the other voters would need for it, given their usual delay.
// That delay alone would hide a hung disk for seconds, since their syncs may hold far more bytes.
func (w Wait) Lapped(others time.Duration) bool {
	return others > 0 && (Stalled(w.Turn, others) || w.Turn > gaugedFrom && Stalled(w.Turn-w.ForBytes, max(w.Bare, others/syncsPerWait)))
}

// Queue tells a leader's place in a queue of slow syncs from a fault of its disk. The median alone
// cannot, since it may show one sync while an equal disk needs four. See journal/occasional-failures.md.
type Queue struct {
	// peak is a past median, which fades from peakAt on.
	peak   time.Duration
	peakAt time.Time
	// syncs are the latest, newest first. The shortest is the least likely to have waited for upkeep.
	syncs [4]time.Duration
}

// Explains reports whether a disk like the others could cause a wait, given the median of the voters' delays.
func (q *Queue) Explains(now time.Time, w Wait, median time.Duration) bool {
	// A wait that began while all were slow outlasts their recovery.
	usual := q.peak - max(now.Add(-w.Length).Sub(q.peakAt), 0)
	if median >= usual {
		usual, q.peak, q.peakAt = median, min(median, mostRemembered), now
	}
	if w.LastSync != q.syncs[0] {
		copy(q.syncs[1:], q.syncs[:])
		q.syncs[0] = w.LastSync
	}
	sync := usual
	for _, took := range q.syncs {
		if took >= usual/syncsPerWait { // or else the disks have slowed since
			sync = min(sync, took)
		}
	}
	// The shortest sync may have held next to nothing. Bytes count for one sync more at most, or a disk that is slow with them would excuse itself.
	turn := syncsPerTurn*sync + min(w.ForBytes, sync)
	return w.Turn <= turn+SlowDisk && w.Length <= mostTurns*turn+SlowDisk
}

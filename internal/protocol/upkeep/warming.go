package upkeep

import "time"

// After a power cut, memory is empty and every read is cold. Writes whose IDs the leader's index cannot judge are
// refused until it has read them back, and the disk that they leave idle must not pass for spare time.
const (
	// awaitedFor spans the retries of such writes, each of which shows only one piece that it needs.
	awaitedFor = time.Second
	// hurriedStep is several ticks, since each step waits for one. Commits do not wait for the leader's disk.
	hurriedStep = 25 * time.Millisecond
)

// watchWarming decides whether the index reads back as fast as the disk allows. In a rush it does so
// only while the log keeps up. It cannot go by the log's growth, since the waiting writes may be most of that.
func (u *Upkeep) watchWarming(now time.Time, s *Situation) {
	if s.Leads && u.index.Awaited() {
		u.awaitedAt = now
	}
	logKeepsUp := !s.Stalled && s.SyncDelay < 4*hurriedStep
	u.hurries = now.Sub(u.awaitedAt) < awaitedFor && u.warming() && (u.calm(now) || logKeepsUp && u.index.Awaited())
}

// warming keeps other readers of old records off the disk, at a follower too, since it may have to lead next.
func (u *Upkeep) warming() bool { return u.trouble == nil && u.index.Warming() }

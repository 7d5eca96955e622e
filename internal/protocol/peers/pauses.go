package peers

import "time"

const (
	// LongestTick is the longest gap between the turns of a goroutine that has a tick.
	// A longer one is a pause of its own, during which it could hear nothing.
	LongestTick = 75 * time.Millisecond
	// mostExcused keeps pause after pause from hiding a dead session, link or disk for as long as a write may wait.
	mostExcused = 2 * time.Second
)

// Pauses remembers when a goroutine stood still, so that it blames nothing else for that time.
type Pauses struct {
	tickedAt time.Time
	// recent has the newest first, and enough to add up to mostExcused.
	recent [mostExcused/LongestTick + 1]struct{ began, ended time.Time }
}

// Tick notes a turn, and returns the length of the pause that it ends, or zero.
func (p *Pauses) Tick(now time.Time) (pause time.Duration) {
	last := p.tickedAt
	if p.tickedAt = now; last.IsZero() || now.Sub(last) <= LongestTick {
		return 0
	}
	copy(p.recent[1:], p.recent[:])
	p.recent[0].began, p.recent[0].ended = last, now
	return now.Sub(last)
}

// Without takes the pauses out of a wait that lasts until now. Nil has had none.
func (p *Pauses) Without(now time.Time, wait time.Duration) time.Duration {
	began, paused := now.Add(-wait), time.Duration(0)
	for i := 0; p != nil && i < len(p.recent) && p.recent[i].ended.After(began); i++ {
		pause := &p.recent[i]
		paused += min(pause.ended.Sub(pause.began), pause.ended.Sub(began))
	}
	return wait - min(paused, mostExcused)
}

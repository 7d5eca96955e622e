package peers

import "time"

const (
	// LongestTick is the longest gap between the turns of a goroutine that has a tick.
	// A longer one is a pause of its own, during which it could not hear others.
	LongestTick = 75 * time.Millisecond
	// mostExcused keeps pause after pause from hiding a dead session for as long as a write may wait.
	mostExcused = 2 * time.Second
)

// Silence is how long the other end of a session has gone unheard, without the pauses of this end.
type Silence struct {
	since   time.Time
	excused time.Duration
}

// Break notes a message.
func (s *Silence) Break(now time.Time) { *s = Silence{since: now} }

// Excuse takes a pause that has just ended. What was sent during it has yet to be read.
func (s *Silence) Excuse(now time.Time, pause time.Duration) {
	pause = min(pause, mostExcused-s.excused, s.Length(now))
	s.since, s.excused = s.since.Add(pause), s.excused+pause
}

// Length is the part of the silence that no pause excuses.
func (s *Silence) Length(now time.Time) time.Duration { return now.Sub(s.since) }

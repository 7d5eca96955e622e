package flow

// standing is the least delay that any entry has had of late, in seconds. A queue delays every
// entry, while a host's pauses let some through at once, however long they make the mean.
type standing struct {
	latest, prior float64
	// age is the seconds of commits that latest covers.
	age float64
	// longFor is the seconds for which a long queue is remembered. One that swings would pass for pauses.
	longFor float64
}

// take takes the delay of the newest entry in some seconds of commits. Each counts for one to two turnarounds.
func (s *standing) take(busy, delay float64, c *capacity) {
	if s.age += busy; s.age > c.turnaround() {
		*s = standing{latest: delay, prior: s.latest}
	}
	s.latest = min(s.latest, delay)
	if s.longFor -= busy; s.delay() > c.wait() {
		s.longFor = useMemory
	}
}

func (s *standing) delay() float64 { return max(min(s.latest, s.prior), 0) }

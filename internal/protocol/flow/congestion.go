package flow

import "time"

// Congestion decides whether the link to the leader is too thin to answer writes
// in time. It goes by the link's lag and not by how far the log is behind, since a
// slow disk delays no answer, and catching up lasts long after a link recovers.
type Congestion struct {
	congested bool
	leader    string
	// since is when the evidence for a change began, or zero while there is none.
	since     time.Time
	clearFor  time.Duration
	clearedAt time.Time
}

// Link is the link to the leader at one moment.
type Link struct {
	Leader string
	// Known is false while the lag says nothing of this validator's own link.
	Known bool
	// Behind is true while the log has not caught up.
	Behind                    bool
	Lag, Timeout, CommitDelay time.Duration
}

// Congested reports whether the validator should send its gateways elsewhere.
func (c *Congestion) Congested() bool { return c.congested }

// Observe takes the link as it is now.
func (c *Congestion) Observe(now time.Time, s Link) {
	// The thin part may be at this end. If so, a new leader's link fills as it brings the missing log.
	if stillBehind := c.congested && s.Behind; s.Leader != "" && s.Leader != c.leader && !stillBehind {
		*c = Congestion{leader: s.Leader}
	}
	// If the leader's own link is the thin one, the commit delay grows with the lag. So a long
	// delay is a reason to stay, but none to come back: a stall of the disks makes one too.
	evidence, needed := s.Lag > s.Timeout+2*s.CommitDelay, congestedAfter
	if c.congested {
		evidence, needed = s.Lag < s.Timeout/2, c.clearFor
	}
	switch {
	case !s.Known || !evidence:
		c.since = time.Time{}
	case c.since.IsZero():
		c.since = now
	case now.Sub(c.since) < needed:
	case c.congested:
		c.congested, c.since, c.clearedAt = false, time.Time{}, now
	default: // refusing writes may be what cleared it, so each relapse doubles the wait
		if c.clearFor = min(2*c.clearFor, mostClear); now.Sub(c.clearedAt) > mostClear {
			c.clearFor = leastClear
		}
		c.congested, c.since = true, time.Time{}
	}
}

package node

import (
	"time"
)

const (
	// A catch-up is measured over one to two windows, and says nothing before leastSpan.
	catchUpWindow = 5 * time.Second
	leastSpan     = 2 * time.Second
)

// catchUp measures a validator that is behind. Its position rises in steps, one for
// each sync, and on a slow disk those are many seconds apart. So it is measured
// from one step to another, and never across a part of one.
type catchUp struct {
	run uint64 // the validator's, since a restart begins a new catch-up
	// The span from older to latest is measured. newer is the next older.
	older, newer, latest step
	// stored is set while its log is current, so that only applying is behind. It waits for the ID
	// index, whose every sync queues behind the log's, and is several times faster once that queue is short.
	stored bool
}

// step is a moment at which a validator was seen to have advanced. The time is
// zero for where it stood when the catch-up began.
type step struct {
	at            time.Time
	position, lag uint64
}

func (c *catchUp) observe(seen step) {
	if seen.position <= c.latest.position {
		return
	}
	switch c.latest = seen; {
	case c.older.at.IsZero():
		c.older, c.newer = seen, seen
	case seen.at.Sub(c.newer.at) >= catchUpWindow:
		c.older, c.newer = c.newer, seen
	}
}

func (c *catchUp) span() time.Duration { return c.latest.at.Sub(c.older.at) }

// rates is how many writes a second the validator takes in, and by how many its lag
// falls. Both are zero until it has been measured, and once it has stopped.
func (c *catchUp) rates(now time.Time) (intake, gain float64) {
	span := c.span()
	if span < leastSpan || now.Sub(c.latest.at) > 2*span {
		return 0, 0
	}
	return float64(c.latest.position-c.older.position) / span.Seconds(), (float64(c.older.lag) - float64(c.latest.lag)) / span.Seconds()
}

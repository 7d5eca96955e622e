package flow

import "time"

// Laggard is a validator that is behind.
type Laggard struct {
	Name string
	// Run tells its restarts apart, since each begins a new catch-up.
	Run uint64
	// LinkedAt is when it last came in reach, and CurrentAt when it was last seen to be current, if ever.
	LinkedAt, CurrentAt time.Time
	// Position is how far it has applied, and Lag how many writes the front is ahead of that.
	Position, Lag uint64
	// Stored is set while its log is current, so that only applying is behind. It waits for the ID
	// index, whose every sync queues behind the log's, and is several times faster once that queue is short.
	Stored bool
	// Helpable is set if it may be given slack at all.
	Helpable bool
	// Exposed is set if, without those that are behind, the loss of a region would stop the cluster.
	Exposed bool
}

// returned reports whether it has been away, and has not just been slow. A slow minority must not set the pace.
func (l *Laggard) returned() bool { return l.CurrentAt.Sub(l.LinkedAt) < catchUpWindow }

// catchUp measures a validator that is behind. Its position rises in steps, one for
// each sync, and on a slow disk those are many seconds apart. So it is measured
// from one step to another, and never across a part of one.
type catchUp struct {
	Laggard
	// The span from older to latest is measured. newer is the next older.
	older, newer, latest step
	// first is when it was first seen to be behind.
	first             step
	needed, straggler bool
	// wasFar is set if it has lacked more than a restart would miss.
	wasFar bool
}

// step is a moment at which a validator was seen to have advanced. The time is
// zero for where it stood when the catch-up began.
type step struct {
	at            time.Time
	position, lag uint64
}

func (c *catchUp) observe(now time.Time, l Laggard) {
	if c.Laggard = l; l.Position <= c.latest.position {
		return
	}
	seen := step{now, l.Position, l.Lag}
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

// worthSlack reports whether it would gain with slack.
func (c *catchUp) worthSlack(now time.Time) bool {
	intake, gain := c.rates(now)
	return intake > 0 && (c.Stored || intake > worthSlack*(intake-gain))
}

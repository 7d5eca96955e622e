package node

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/timeindex"
)

// clockPatience outlasts the wait for a jump of the clocks to be believed.
const clockPatience = 2 * time.Minute

// timeOfDay is what this validator makes of the voters' clocks. Read gives no time
// while too few agree. While too few are in reach, it goes on from their last agreement.
type timeOfDay struct {
	peers.Clock
	options *Options
	state   *state.State
	peers   *peers.Table
	// first is what this machine's clock showed at firstAt, when it was first compared.
	first, firstAt time.Time
	// agreedAt is when it last had the time that it needed, and warned whether it has said so since.
	agreedAt time.Time
	warned   bool
}

// best is the time that a majority's clocks show, or failing that this machine's.
func (c *timeOfDay) best(now time.Time) time.Time {
	if span, ok := c.Shown(now); ok {
		return span.Latest
	}
	return c.options.TimeOfDay().Add(now.Sub(c.options.Now()))
}

// steady is a time that a majority's clocks have reached, and that follows no jump until that is believed.
func (c *timeOfDay) steady(now time.Time) time.Time {
	if span, ok := c.Steady(now); ok {
		return span.Earliest
	}
	return c.best(now)
}

// compare is told whether the state is recent enough to judge the clocks by.
func (c *timeOfDay) compare(now time.Time, caughtUp bool) {
	own := c.options.TimeOfDay().Round(0)
	if c.firstAt.IsZero() {
		c.first, c.firstAt = own, now
	}
	if caughtUp {
		var settled time.Time
		if c.options.ClockSettled {
			settled = c.first.Add(now.Sub(c.firstAt)) // a later step of the clock is a jump
		}
		c.Expect(now, c.state.Date().UnixMilli, settled)
	}
	var clocks []peers.Span
	// After a recovery the one voter is no majority of the cluster.
	if cluster := c.state.Cluster(); cluster != nil && !cluster.Regrowing {
		var believed []peers.Span
		clocks, believed = c.peers.Clocks(now)
		c.Adopt(now, believed)
		if c.peers.Votes(c.options.Name, c.peers.Self.RaftID) {
			clocks = append(clocks, peers.Span{Earliest: own, Latest: own})
		}
	}
	c.Set(now, clocks, c.peers.Roster().Majority())
}

func (c *timeOfDay) tend(now time.Time, caughtUp, hasLeader bool) {
	c.compare(now, caughtUp)
	if _, agreed := c.Read(now); agreed || !hasLeader {
		c.agreedAt, c.warned = now, false
	} else if !c.warned && now.Sub(c.agreedAt) > clockPatience {
		c.warned = true
		c.options.Log.Warn("new records get no time, as no majority of the voters agrees on it; check their clocks")
	}
}

// timeBlock shrinks the index of times along with that of IDs, so that short tests fill both.
func timeBlock(indexSpan int) int {
	if indexSpan == 0 {
		return timeindex.DefaultBlock
	}
	return min(max(indexSpan/16, 16), timeindex.DefaultBlock)
}

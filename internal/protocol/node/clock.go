package node

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

// clockPatience outlasts the wait for a jump of the clocks to be believed.
const clockPatience = 2 * time.Minute

// timeOfDay is what this validator makes of the voters' clocks.
type timeOfDay struct {
	peers.Clock
	// agreedAt is when it last had the time that it needed, and warned whether it has said so since.
	agreedAt time.Time
	warned   bool
}

// agreedTime is the time of day by a majority of the voters' clocks. There is
// none while too few are in reach, or too few agree.
func (n *Node) agreedTime(now time.Time) (span peers.Span, ok bool) { return n.clock.Read(now) }

// shownTime is for readers, which doubt a date that the clocks have not reached. Any goroutine may call it.
func (n *Node) shownTime() (time.Time, bool) {
	span, ok := n.clock.Shown(n.options.Now())
	return span.Latest, ok
}

// compareClocks is told whether the state is recent enough to judge the clocks by.
func (n *Node) compareClocks(now time.Time, caughtUp bool) {
	if caughtUp {
		n.clock.Expect(now, n.State.Date().UnixMilli)
	}
	var clocks []peers.Span
	// After a recovery the one voter is no majority of the cluster.
	if cluster := n.State.Cluster(); cluster != nil && !cluster.Regrowing {
		clocks = n.peers.Clocks(now)
		if own := n.options.TimeOfDay().Round(0); n.votes() {
			clocks = append(clocks, peers.Span{Earliest: own, Latest: own})
		}
	}
	n.clock.Set(now, clocks, n.peers.Roster().Majority())
}

func (n *Node) tendClock(now time.Time) {
	n.compareClocks(now, n.running() && n.raft.CaughtUp())
	c := &n.clock
	if _, agreed := n.agreedTime(now); agreed || n.knownLeader().Name == "" || n.State.Level() < record.Level2 {
		c.agreedAt, c.warned = now, false
	} else if !c.warned && now.Sub(c.agreedAt) > clockPatience {
		c.warned = true
		n.options.Log.Warn("new records get no time, as no majority of the voters agrees on it; check their clocks")
	}
}

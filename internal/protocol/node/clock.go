package node

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
)

// agreedTime is the time of day by a majority of the voters' clocks. There is
// none while too few are in reach, or too few agree.
func (n *Node) agreedTime(now time.Time) (span peers.Span, ok bool) { return n.clock.Read(now) }

func (n *Node) compareClocks(now time.Time) {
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

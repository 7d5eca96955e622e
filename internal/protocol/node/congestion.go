package node

import (
	"time"
)

const (
	// congestedAfter outlasts the lag that a pause of either process leaves behind.
	congestedAfter = 250 * time.Millisecond
	// A link must be clear for leastClear before it is used again. That doubles, up to
	// mostClear, if it is congested again within mostClear: refusing writes may be
	// what cleared it.
	leastClear, mostClear = time.Second, 16 * time.Second
)

// congestion decides whether the link to the leader is too thin to answer writes
// in time. It goes by the link's lag and not by how far the log is behind, since a
// slow disk delays no answer, and catching up lasts long after a link recovers.
type congestion struct {
	congested bool
	leader    string
	// since is when the evidence for a change began, or zero while there is none.
	since     time.Time
	clearFor  time.Duration
	clearedAt time.Time
}

// linkSample is the link to the leader at one moment.
type linkSample struct {
	leader string
	// known is false while the lag says nothing of this validator's own link.
	known bool
	// behind is true while the log has not caught up.
	behind                    bool
	lag, timeout, commitDelay time.Duration
}

func (c *congestion) observe(now time.Time, s linkSample) {
	// The thin part may be at this end. If so, a new leader's link fills as it brings the missing log.
	if doubted := c.congested && s.behind; s.leader != "" && s.leader != c.leader && !doubted {
		*c = congestion{leader: s.leader}
	}
	// If the leader's own link is the thin one, the commit delay grows with the lag. So a long
	// delay is a reason to stay, but none to come back: a stall of the disks makes one too.
	evidence, needed := s.lag > s.timeout+2*s.commitDelay, congestedAfter
	if c.congested {
		evidence, needed = s.lag < s.timeout/2, c.clearFor
	}
	switch {
	case !s.known || !evidence:
		c.since = time.Time{}
	case c.since.IsZero():
		c.since = now
	case now.Sub(c.since) < needed:
	case c.congested:
		c.congested, c.since, c.clearedAt = false, time.Time{}, now
	default:
		if c.clearFor = min(2*c.clearFor, mostClear); now.Sub(c.clearedAt) > mostClear {
			c.clearFor = leastClear
		}
		c.congested, c.since = true, time.Time{}
	}
}

func (n *Node) watchLink(now time.Time) {
	leader := n.knownLeader().Name
	peer := n.peers.Named(leader)
	lag, known := n.peers.BulkLag(now, peer)
	behind := n.progress.behind(n.applied.Index)
	// If the leader has stopped, every follower's lag grows.
	leaderLives := n.peers.Reachable(now, peer) || behind
	commitDelay := time.Duration(n.Ingress.RecentGrant(now).GetCommitDelayMicros()) * time.Microsecond
	if peer != nil {
		// A far validator is not congested. The cap keeps a queue from passing for distance.
		lag -= min(peer.RoundTrip, n.peers.Timeout())
	}
	n.congestion.observe(now, linkSample{
		leader: leader, known: known && leaderLives, behind: behind, lag: lag, timeout: n.peers.Timeout(), commitDelay: commitDelay,
	})
}

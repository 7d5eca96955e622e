package node

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	sampleEvery = 100 * time.Millisecond
	// A validator is current if it has applied what the front had a second ago.
	currentSamples = 10
	// rateMemory smooths the rates that decide whether slack would help.
	rateMemory = 2 * time.Second
	// worthSlack is the part of the cluster's full rate that a lagging validator
	// must manage, to gain on it once the cluster holds back.
	worthSlack = 0.85
)

// progress follows how far each validator has applied, from their pulses.
type progress struct {
	sampledAt time.Time
	fronts    [currentSamples]record.Mark // the most advanced validator's, oldest first
	links     int                         // steady ones, to voters
	// bestLinkedAt is when no peer last had more.
	bestLinkedAt time.Time

	rates      map[string]*rate
	front      rate
	fullRate   float64 // the front's, when slack began
	wantsSlack bool
}

// rate is positions a second.
type rate struct {
	position  uint64
	perSecond float64
}

func (r *rate) update(position uint64, step time.Duration) {
	if r.position != 0 && position >= r.position {
		sample := float64(position-r.position) / step.Seconds()
		r.perSecond += (sample - r.perSecond) * min(1, float64(step)/float64(rateMemory))
	}
	r.position = position
}

func (p *progress) behind(applied uint64) bool { return applied < p.fronts[0].Index }

func (p *progress) betterLinked(peer *peers.Peer) bool {
	return peer.Pulse.CanLead && int(peer.Pulse.Links) > p.links
}

func (p *progress) frontPosition() uint64 { return p.fronts[currentSamples-1].Position }

func (n *Node) measureProgress(now time.Time) {
	p := &n.progress
	step := now.Sub(p.sampledAt)
	if step < sampleEvery {
		return
	}
	p.sampledAt = now
	members := n.peers.Members(now)
	front := n.applied
	for _, peer := range members {
		if peer.Pulse.Applied.GetIndex() > front.Index {
			front = peer.Pulse.Applied.Value()
		}
	}
	copy(p.fronts[:], p.fronts[1:])
	p.fronts[currentSamples-1] = front
	p.front.update(front.Position, step)
	if !p.wantsSlack {
		p.fullRate = p.front.perSecond
	}
	p.links = n.peers.SteadyLinks(now)
	if !slices.ContainsFunc(members, p.betterLinked) {
		p.bestLinkedAt = now
	}

	// Slack is due when no current voter is to spare, and one that is behind would gain by it.
	current, wouldGain := 0, false
	if n.votes() && !p.behind(n.applied.Index) {
		current++
	}
	rates := make(map[string]*rate, len(members))
	for _, peer := range members {
		r := p.rates[peer.Name]
		if r == nil {
			r = &rate{}
		}
		rates[peer.Name] = r
		r.update(peer.Pulse.Applied.GetPosition(), step)
		switch {
		case p.behind(peer.Pulse.Applied.GetIndex()):
			wouldGain = wouldGain || r.perSecond > worthSlack*p.fullRate && !n.peers.Roster().Member(peer.Name).Replica
		case n.peers.Votes(peer.Name, peer.Pulse.RaftId):
			current++
		}
	}
	p.rates = rates
	p.wantsSlack = wouldGain && current <= n.peers.Roster().Majority()
}

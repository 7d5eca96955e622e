package node

import (
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	sampleEvery = 100 * time.Millisecond
	// A validator is current if it has applied what the front had a second ago.
	currentSamples = 10
)

// progress follows how far each validator has applied, from their pulses.
type progress struct {
	sampledAt time.Time
	fronts    [currentSamples]record.Mark // the most advanced validator's, oldest first
	links     int                         // steady ones, to voters
	// bestLinkedAt is when no peer last had more.
	bestLinkedAt time.Time

	// catchUps holds the validators that are behind, this one included, by name.
	catchUps   map[string]*catchUp
	slack      slack
	wantsSlack bool
	// restartedAt is when this validator started, if its log had records by then.
	restartedAt time.Time
}

func (p *progress) behind(applied uint64) bool { return applied < p.fronts[0].Index }

func (p *progress) betterLinked(peer *peers.Peer) bool {
	return peer.Pulse.CanLead && int(peer.Pulse.Links) > p.links
}

// lag is how many writes a validator is behind the most advanced one.
func (p *progress) lag(applied record.Mark) uint64 {
	return max(p.fronts[currentSamples-1].Position, applied.Position) - applied.Position
}

func (n *Node) measureProgress(now time.Time) {
	p := &n.progress
	if now.Sub(p.sampledAt) < sampleEvery {
		return
	}
	if p.sampledAt.IsZero() && n.log.Last().Position > 0 {
		p.restartedAt = now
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
	p.links = n.peers.SteadyLinks(now)
	if !slices.ContainsFunc(members, p.betterLinked) {
		p.bestLinkedAt = now
	}
	n.followCatchUps(now, members)
}

// followCatchUps measures those that are behind, and wants slack for them while no
// current voter is to spare, or if this validator has just restarted. Only a leader's
// wish counts, and one that has just restarted is the sign that all of them have.
func (n *Node) followCatchUps(now time.Time, members []*peers.Peer) {
	p := &n.progress
	earlier, current := p.catchUps, 0
	p.catchUps = map[string]*catchUp{}
	follow := func(name string, run uint64, applied record.Mark) *catchUp {
		c := earlier[name]
		if c == nil || c.run != run {
			c = &catchUp{run: run, latest: step{position: applied.Position}}
		}
		c.observe(step{now, applied.Position, p.lag(applied)})
		p.catchUps[name] = c
		return c
	}
	if p.behind(n.applied.Index) {
		follow(n.options.Name, n.peers.Self.Run, n.applied)
	} else if n.votes() {
		current++
	}
	var matches map[uint64]uint64
	if n.running() {
		matches = n.raft.Matches()
	}
	var needed []*catchUp
	for _, peer := range members {
		switch applied := peer.Pulse.Applied.Value(); {
		case p.behind(applied.Index):
			c := follow(peer.Name, peer.Pulse.Run, applied)
			if c.stored = !p.behind(matches[peer.Pulse.RaftId]); !n.peers.Roster().Member(peer.Name).Replica {
				needed = append(needed, c)
			}
		case n.peers.Votes(peer.Name, peer.Pulse.RaftId):
			current++
		}
	}
	if current > n.peers.Roster().Majority() {
		needed = stragglers(now, p.restartedAt, needed)
	}
	p.slack.decide(now, needed)
	p.wantsSlack = p.slack.helped != nil
}

// describeCatchUp fills in how a validator that is behind is doing.
func (p *progress) describeCatchUp(now time.Time, status *api.PeerStatus) {
	if c := p.catchUps[status.Name]; c != nil {
		intake, gain := c.rates(now)
		if status.CatchUpPerSecond = math.Round(intake); gain > 0 {
			status.CatchUpSeconds = math.Ceil(float64(status.Lag) / gain)
		}
	}
}

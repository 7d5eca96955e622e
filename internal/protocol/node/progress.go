package node

import (
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/ingress"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

const (
	sampleEvery = 100 * time.Millisecond
	// A validator is current if it has applied what the front had a second ago.
	currentSamples = 10
	// longestElection is how long other work leaves the disk to one.
	longestElection = 5 * time.Second
)

// progress follows how far each validator has applied, from their pulses.
type progress struct {
	sampledAt time.Time
	fronts    [currentSamples]record.Mark // the most advanced validator's, oldest first
	links     int                         // steady ones, to voters
	// movedAt is when the front last moved, or the leader had nothing beyond it.
	movedAt time.Time
	// ledAt is when there was last a leader that was not handing over.
	ledAt time.Time

	// currentAt is when each member was last seen to be current.
	currentAt map[string]time.Time
	slack     flow.Slack
	held      held
	trip      peers.CommitTrip
}

func (p *progress) behind(applied uint64) bool { return applied < p.fronts[0].Index }

func (p *progress) electing() bool {
	return p.sampledAt.After(p.ledAt) && p.sampledAt.Sub(p.ledAt) < longestElection
}

// close allows a peer two samples, and the time that its word takes to come.
func (p *progress) close(peer *peers.Peer) bool {
	return p.closeAt(peer, peer.Pulse.Applied.GetIndex())
}

func (p *progress) closeAt(peer *peers.Peer, index uint64) bool {
	allowed := min(2+int(peer.RoundTrip/sampleEvery), currentSamples-1)
	return index >= p.fronts[currentSamples-1-allowed].Index
}

// lag is how many writes a validator is behind the most advanced one.
func (p *progress) lag(applied record.Mark) uint64 {
	return max(p.fronts[currentSamples-1].Position, applied.Position) - applied.Position
}

// standstill is how long the leader's entries have waited for a commit.
func (p *progress) standstill() time.Duration { return p.sampledAt.Sub(p.movedAt) }

// stalled is how long nothing has committed, if writes are timing out for that. Otherwise it is zero.
func (p *progress) stalled() time.Duration {
	if stalled := p.standstill(); stalled > ingress.WriteTimeout {
		return stalled
	}
	return 0
}

// leadersLast is the index of the leader's newest entry, or zero if there is no leader.
func (n *Node) leadersLast() uint64 {
	if n.leading != nil {
		return n.raft.Last().Index
	}
	if p := n.peers.Named(n.knownLeader().Name); p != nil {
		return p.Pulse.GetLastIndex()
	}
	return 0
}

func (n *Node) measureProgress(now time.Time) {
	p := &n.progress
	if now.Sub(p.sampledAt) < sampleEvery {
		return
	}
	if p.sampledAt.IsZero() && n.log.Last().Position > 0 {
		p.slack.RestartedAt = now
	}
	p.sampledAt = now
	if n.knownLeader().Name != "" && n.ingressView().RecentGrant(now).GetStop() != string(api.NoLeader) {
		p.ledAt = now
	}
	members := n.peers.Members(now)
	front := n.applied
	for _, peer := range members {
		if peer.Pulse.Applied.GetIndex() > front.Index {
			front = peer.Pulse.Applied.Value()
		}
	}
	if front.Index != p.fronts[currentSamples-1].Index || front.Index >= n.leadersLast() {
		p.movedAt = now
	}
	copy(p.fronts[:], p.fronts[1:])
	p.fronts[currentSamples-1] = front
	p.links = n.peers.SteadyLinks(now)
	p.slack.NoteFront(now, front.Position)
	n.followCatchUps(now, members)
}

func (n *Node) followCatchUps(now time.Time, members []*peers.Peer) {
	p := &n.progress
	var (
		behind  []flow.Laggard
		current []string
		matches map[uint64]uint64
	)
	if p.behind(n.applied.Index) {
		behind = append(behind, flow.Laggard{Name: n.options.Name, Run: n.peers.Self.Run, Position: n.applied.Position, Lag: p.lag(n.applied)})
	} else if n.votes() {
		current = append(current, n.options.Name)
	}
	if n.running() {
		matches = n.raft.Matches()
	}
	p.trip.Measure(now, func(peer *peers.Peer) bool {
		return p.closeAt(peer, max(matches[peer.Pulse.RaftId], peer.Pulse.Applied.GetIndex()))
	})
	for _, peer := range members {
		// One that is nearly a second behind is current, and yet of no use to commits.
		applied := peer.Pulse.Applied.Value()
		if p.behind(applied.Index) || p.slack.Helps(peer.Name) && !p.close(peer) {
			behind = append(behind, flow.Laggard{
				Name: peer.Name, Run: peer.Pulse.Run, LinkedAt: peer.LinkedAt, CurrentAt: p.currentAt[peer.Name], Position: applied.Position, Lag: p.lag(applied),
				Stored: !p.behind(matches[peer.Pulse.RaftId]), Helpable: !n.peers.Roster().Member(peer.Name).Replica,
			})
		}
		if !p.behind(applied.Index) && n.peers.Votes(peer.Name, peer.Pulse.RaftId) {
			current = append(current, peer.Name)
		}
	}
	if p.currentAt == nil {
		p.currentAt = map[string]time.Time{}
	}
	for _, name := range current {
		p.currentAt[name] = now
	}
	spare := len(current) - state.Copies(n.State.Cluster(), n.peers.Roster(), nil)
	for i := range behind {
		behind[i].Exposed = spare < n.mostLostTogether(current)
	}
	p.slack.Observe(now, behind, spare > 0)
}

// mostLostTogether is how many of some voters one fault can take, of those faults that a whole cluster would survive.
func (n *Node) mostLostTogether(voters []string) int {
	roster, most := n.peers.Roster(), 1
	all, among := map[string]int{}, map[string]int{}
	for _, m := range roster.GetMembers() {
		if m.Voter != 0 && m.Region != "" {
			if all[m.Region]++; slices.Contains(voters, m.Name) {
				among[m.Region]++
			}
		}
	}
	for region, count := range among {
		if roster.Voters()-all[region] >= roster.Majority() {
			most = max(most, count)
		}
	}
	return most
}

// describeCatchUp fills in how a validator that is behind is doing.
func (p *progress) describeCatchUp(now time.Time, status *api.PeerStatus) {
	intake, gain := p.slack.Rates(now, status.Name)
	if status.CatchUpPerSecond = math.Round(intake); gain > 0 {
		status.CatchUpSeconds = math.Ceil(float64(status.Lag) / gain)
	}
}

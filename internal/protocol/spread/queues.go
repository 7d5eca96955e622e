package spread

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
)

// queueTo is the standing delay to a peer, beyond what the peer's own host explains.
func queueTo(p *peers.Peer, beats int) time.Duration {
	return p.Queue(beats) - time.Duration(p.Pulse.HostDelayMicros)*time.Microsecond
}

// ownQueue is the standing queue to most voters, and to most of the near ones. That is this validator's own link,
// or else its cores, which gain as much from fewer copies.
func (l links) ownQueue(voters []*peers.Peer) time.Duration {
	var all, near []time.Duration
	for _, p := range voters {
		queue := queueTo(p, peers.KeptBeats)
		if all = append(all, queue); l.near(p) {
			near = append(near, queue)
		}
	}
	return min(ofMost(all), ofMost(near))
}

// ofMost is the longest queue that over half have.
func ofMost(queues []time.Duration) time.Duration {
	if len(queues) == 0 {
		return 0
	}
	slices.Sort(queues)
	return queues[(len(queues)-1)/2]
}

// hostDelay is the worst that it has lately met on the way to its quickest neighbour, and so owes to no line.
func (l links) hostDelay(voters []*peers.Peer) time.Duration {
	var delays []time.Duration
	for _, p := range voters {
		if l.near(p) {
			delays = append(delays, p.WorstDelay())
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(delays)
}

// lineQueue is the longest delay that all voters of another region share, beyond what the hosts at both ends explain.
func (l links) lineQueue(voters []*peers.Peer, beats int) (longest time.Duration) {
	byRegion := map[string][]time.Duration{}
	for _, p := range voters {
		if region := l.regionOf(p.Name); region != "" && !l.near(p) {
			byRegion[region] = append(byRegion[region], queueTo(p, beats))
		}
	}
	for _, queues := range byRegion {
		if len(queues) > 1 { // one by itself may be at fault
			longest = max(longest, slices.Min(queues))
		}
	}
	return max(longest-l.hostDelay(voters), 0)
}

package spread

import (
	"time"

	"github.com/weirlog/weir/internal/protocol/peers"
)

func (l links) regionOf(name string) string { return l.Roster().Member(name).GetRegion() }

// near reports whether a peer is in this validator's region. If either has none, it goes by distance.
func (l links) near(p *peers.Peer) bool {
	if own, theirs := l.regionOf(l.Self.Name), l.regionOf(p.Name); own != "" && theirs != "" {
		return own == theirs
	}
	for _, other := range l.Linked() {
		if farther(p, other) {
			return false
		}
	}
	return true
}

// together reports whether two peers are in one region, as far as can be told from here.
func (l links) together(a, b string) bool {
	if l.regionOf(a) != "" && l.regionOf(b) != "" {
		return l.regionOf(a) == l.regionOf(b)
	}
	p, other := l.Named(a), l.Named(b)
	return (p == nil || l.near(p)) && (other == nil || l.near(other))
}

// farther reports whether one peer is farther than another by more than the distances inside a site.
func farther(p, than *peers.Peer) bool {
	return than.LeastTrip() > 0 && p.LeastTrip() > 2*than.LeastTrip()+5*time.Millisecond
}

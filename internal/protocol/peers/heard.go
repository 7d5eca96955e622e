package peers

import (
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

// HeardAt is when the peer's last message came, on either lane.
func (p *Peer) HeardAt() time.Time {
	if p.heard[wire.Bulk].After(p.heard[wire.Control]) {
		return p.heard[wire.Bulk]
	}
	return p.heard[wire.Control]
}

// LeastTrip is the shortest round trip on this link, which no queue lengthens. It is zero until one has been measured.
func (p *Peer) LeastTrip() time.Duration { return p.leastTrip }

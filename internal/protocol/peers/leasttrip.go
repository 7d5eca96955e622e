package peers

import "time"

// LeastTrip is the shortest round trip on this link, which no queue lengthens. It is zero until one has been measured.
func (p *Peer) LeastTrip() time.Duration { return p.leastTrip }

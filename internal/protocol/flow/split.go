package flow

import (
	"math"
	"time"
)

// Claim is one ingress's use of the cluster.
type Claim struct {
	// Held is the bytes from it that wait for the disks.
	Held int64
	// RoundTrip is between it and the leader.
	RoundTrip time.Duration

	demand   float64 // faded bytes
	fullness float64
}

// Credit is the bytes that an ingress may hold.
type Credit struct {
	// Below Short the disks are about to idle, so any write is taken. Below Open, any
	// within its gateway's share. From there to Graded, the less a gateway has written
	// the further it may go. Light gateways may go on to Light.
	Short, Open, Graded, Light float64
	// LightUse is the most that a light gateway has written lately.
	LightUse float64
	// Rate is the ingress's part of the cluster's capacity, in bytes a second.
	Rate float64
}

// Credit gives an ingress what it holds, what is on its way to the leader, and its
// part of the room that is left. So every ingress meets each limit when the whole
// cluster does, however far away or busy it is.
func (c *Controller) Credit(claim *Claim) Credit {
	var demand, held float64
	for _, other := range c.claims {
		demand, held = demand+other.demand, held+float64(other.Held)
	}
	part := (claim.demand/max(demand, 1) + leastPart) / (min(demand, 1) + leastPart*float64(len(c.claims)))
	rate := part * c.capacity.usable()
	// A part of a very short queue would not hold one request, so those overlap.
	part = max(part, min(leastWrites*c.load.writeBytes/c.capacity.work(1), 0.5))
	// Until an overdue commit comes, the disks may have become any amount slower, so only the first guess at capacity holds.
	longest := math.Inf(1)
	if c.pressure.overdue {
		longest = startRate * firstBurst
	}
	limit := func(queue float64) float64 {
		queue = min(queue, longest)
		return max(float64(claim.Held)+tripMargin*rate*claim.RoundTrip.Seconds()+part*(queue-held), 0)
	}
	// The burst room is for every gateway until some are limited, and then for light ones.
	// They can always go a little further than the rest, so that one flooder cannot fill it.
	room := c.pressure.room(&c.capacity)
	chance := c.load.chance(&c.capacity)
	forAll := room
	if c.fair > 0 {
		forAll = min(room, chance)
	}
	open, graded := c.capacity.queue(openWaits), c.capacity.queue(gradedWaits)
	return Credit{
		Short: limit(c.capacity.queue(shortWaits)), Open: limit(open + forAll), Graded: limit(graded + forAll), Light: limit(graded + room + lightChances*chance),
		LightUse: c.pressure.lightUse(min(float64(c.fair), c.usualFair), &c.capacity, &c.load), Rate: rate,
	}
}

package flow

import (
	"math"
	"time"
)

const demandDecay = 20 * time.Millisecond

// Claim is one ingress's use of the window.
type Claim struct {
	// Held is what the leader has taken from it and not yet sealed.
	Held float64
	// Share is its part of the window, by demand. Credit is what it may hold:
	// more than Share while the window is idle, less while others overfill it.
	Share, Credit float64

	demand   float64 // decayed bytes
	demandAt time.Time
}

// Want records demand that passed the ingress's gate, with or without credit.
func (c *Claim) Want(now time.Time, bytes int64) {
	c.demand *= math.Exp(-float64(now.Sub(c.demandAt)) / float64(demandDecay))
	c.demand += float64(bytes)
	c.demandAt = now
}

// Split divides the window. Shares follow demand, with a floor so that a quiet
// ingress is never shut out, and they fall as well as rise, so that an ingress
// that goes idle strands nothing.
func Split(now time.Time, window float64, horizon time.Duration, claims []*Claim) {
	var weights, held float64
	for _, c := range claims {
		c.Want(now, 0)
		c.Share = min(c.demand*float64(horizon)/float64(demandDecay), window) + window/64
		weights += c.Share
		held += c.Held
	}
	for _, c := range claims {
		c.Share *= window / weights
		others := held - c.Held
		// Demand is known only after it arrives, so in an idle cluster any one
		// ingress may take a large request at once.
		c.Credit = clamp(max(c.Share, window/2-others), 0, max(window-others, 0))
	}
}

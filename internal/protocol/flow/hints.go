package flow

import "time"

// returns is the queue of gateways that were told to come back for credit.
type returns struct {
	last, queuedAt time.Time
	lastGateway    uint32
}

// Pace is how many writes of this amount a gateway may send in a second.
// Zero is no limit.
func (g *Gate) Pace(amount float32) float64 { return g.figures.FairRate / float64(amount) }

// Wait is how long a refused gateway should stay away: until its bucket is
// three quarters empty, and a little more so that gateways do not return together.
func (g *Gate) Wait(gateway uint32) time.Duration {
	spread, drain := g.figures.Horizon.Seconds(), 0.0
	if rate := g.figures.FairRate; g.Limiting() {
		// When limiting has just begun the rate is still falling, so an early return would be
		// refused again. Yet after a burst or a stall, a low rate is gone again in a moment.
		age, finding := g.clockAt.Sub(g.since).Seconds(), findingHorizons*spread
		drain = clamp((g.level(gateway)-g.depth()/4)/rate, 0, foresight*age)
		spread += min(g.figures.WriteBytes/rate, foresight*age) + finding*finding/max(age, finding)
		// A queue of few writes refuses its heavy gateways often. Whatever time they
		// stayed away after their buckets had emptied would go to those that ignore hints.
		if g.figures.Window/gradedWaits*chanceFades < chanceWrites*g.figures.WriteBytes {
			spread = min(spread, g.depth()/4/rate)
		}
	}
	return duration(min(drain+g.random.Float64()*spread, longestHint))
}

// WaitForCredit is Wait for a gateway that was within its share but found no
// credit. After a burst there are many, so each gets its own time to return. New
// writes keep coming too, so returns are spaced to take only a part of the ingress's rate.
func (g *Gate) WaitForCredit(now time.Time, gateway uint32, bytes int, credit Credit) time.Duration {
	q, longest := &g.returns, duration(longestQueue)
	spacing := duration(min(float64(bytes)/max(returnRate*credit.Rate, 1), g.figures.Horizon.Seconds()))
	if gateway != q.lastGateway || !now.Equal(q.queuedAt) { // a gateway returns with one write, however many were refused
		q.last = now.Add(min(max(q.last.Sub(now), 0)+spacing, longest))
		q.lastGateway, q.queuedAt = gateway, now
	}
	turn := q.last.Sub(now)
	if turn == longest { // those that a full queue turns away must not return together
		turn = time.Duration(g.random.Int64N(int64(longest)))
	}
	return max(g.Wait(gateway), turn)
}

// Jitter spreads a fixed wait over half to one and a half times its length.
func (g *Gate) Jitter(wait time.Duration) time.Duration {
	return time.Duration(float64(wait) * (0.5 + g.random.Float64()))
}

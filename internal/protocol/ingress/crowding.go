package ingress

import (
	"math"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// The cores are crowded once requests have waited over crowdedWait for standingTime.
	// A burst, or a pause of the process, clears sooner.
	crowdedWait, standingTime = 30 * time.Millisecond, 200 * time.Millisecond
	// Past swampedWait, light gateways are refused too.
	swampedWait = 200 * time.Millisecond
	// A refused gateway stays away for so many of the requests' waits, up to longestAway.
	awayWaits, longestAway = 4, 4 * time.Second
	// Writes are shed while less than shedPart of them are refused, and the fair rate
	// falls while less than usefulPart are.
	shedPart, usefulPart = 0.12, 0.2
	// The fair rate holds at steadyFullness. At easedFullness it rises about as fast as it falls at 1.
	steadyFullness, easedFullness = 0.75, 0.6

	partMemory, rateMemory = time.Second, 200 * time.Millisecond
	// doubtTime after they were last crowded, their fullness counts for half.
	doubtTime = 10 * time.Second
)

// crowding holds gateways back when the cores cannot read all that they send.
// A refusal takes nearly as long as an acceptance, so it frees the cores only if its
// gateway obeys the hint. If refusals stay frequent, gateways are not obeying, and
// more of them would only take the place of commits.
type crowding struct {
	wait    time.Duration // of recent requests, for a core
	clearAt time.Time     // when that was last short
	crowded bool

	// Writes a second. The first two are over partMemory, and recent is over rateMemory.
	judged, refused, recent float64
	fadedAt                 time.Time
	// managed is the writes judged in a second when the cores were last crowded, at managedAt.
	managed   float64
	managedAt time.Time
}

func (c *crowding) advance(now time.Time, wait time.Duration) {
	if c.wait <= crowdedWait || wait <= crowdedWait {
		c.clearAt = now
	}
	c.wait, c.crowded = wait, now.Sub(c.clearAt) >= standingTime
	if age := now.Sub(c.fadedAt).Seconds(); age > rateMemory.Seconds()/64 {
		left := math.Exp(-age / partMemory.Seconds())
		c.judged, c.refused, c.fadedAt = c.judged*left, c.refused*left, now
		c.recent *= math.Exp(-age / rateMemory.Seconds())
	}
	if c.crowded {
		c.managed, c.managedAt = max(c.judged, c.recent), now
	}
}

func (c *crowding) count(judged, refused int) {
	c.judged += float64(judged) / partMemory.Seconds()
	c.refused += float64(refused) / partMemory.Seconds()
	c.recent += float64(judged) / rateMemory.Seconds()
}

func (c *crowding) refusedPart() float64 { return c.refused / max(c.judged, 1) }

// fullness steers the fair rate. With no queue it goes by what the cores last managed,
// or the rate would leap as soon as the queue had gone.
func (c *crowding) fullness(now time.Time) float64 {
	switch {
	case c.crowded && c.refusedPart() > usefulPart:
		return easedFullness
	case c.crowded:
		return 1
	case c.managed == 0:
		return 0
	}
	doubt := now.Sub(c.managedAt).Seconds() / doubtTime.Seconds()
	return min(steadyFullness*math.Sqrt(c.recent/c.managed)/(1+doubt*doubt), 1)
}

// shed refuses screened writes while requests wait for a core, since the fair rate
// takes seconds to come down. The request had so many writes before screening.
func (in *Ingress) shed(s *scratch, results []api.Result, judged int) {
	load := &in.crowding
	if load.crowded && load.refusedPart() < shedPart {
		s.candidates = slices.DeleteFunc(s.candidates, func(c candidate) bool {
			number := c.gateway.Number
			if load.wait < swampedWait && in.gate.Limiting() && !in.gate.Heavy(number) {
				return false
			}
			in.addDemand(&s.starved, &c)
			in.tally.refused.note(number)
			results[c.at] = refusal(api.OverCapacity, in.gate.Jitter(min(awayWaits*load.wait, longestAway)), in.gate.Pace(weighted(c.size, c.gateway)))
			return true
		})
	}
	load.count(judged, judged-len(s.candidates))
}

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
	// A refused gateway stays away for so many of the requests' waits, or for one step of its
	// pace if that is longer, up to longestAway.
	awayWaits, longestAway = 4, 4 * time.Second
	// Writes are shed while less than shedPart of them are refused, and the fair rate
	// falls while less than usefulPart are.
	shedPart, usefulPart = 0.12, 0.2
	// refusalWork is what a refusal costs the cores, as a part of a write that is committed and answered.
	refusalWork = 0.4
	// The fair rate holds at steadyFullness. At easedFullness it rises about as fast as it falls at 1.
	steadyFullness, easedFullness = 0.75, 0.6

	partMemory, rateMemory = time.Second, 200 * time.Millisecond
	// doubtTime after they were last crowded, their fullness counts for half.
	doubtTime = 10 * time.Second
)

// crowding holds gateways back when the cores cannot read all that they send.
// A refusal takes nearly as long to read and answer, so it frees the cores only if its
// gateway obeys the hint. If refusals stay frequent, gateways are not obeying, and
// more of them would only take the place of commits.
type crowding struct {
	wait    time.Duration // of recent requests, for a core
	clearAt time.Time     // when that was last short
	crowded bool

	// Writes a second, over partMemory.
	judged, refused float64
	// recent is the work done in a second, over rateMemory.
	recent  float64
	fadedAt time.Time
	// managed is the work done in a second when the cores were last crowded, at managedAt.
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
		c.managed, c.managedAt = max(work(c.judged, c.refused), c.recent), now
	}
}

func (c *crowding) count(judged, refused int) {
	c.judged += float64(judged) / partMemory.Seconds()
	c.refused += float64(refused) / partMemory.Seconds()
	c.recent += work(float64(judged), float64(refused)) / rateMemory.Seconds()
}

// work counts writes as the accepted ones that would cost as much.
func work(judged, refused float64) float64 { return judged - (1-refusalWork)*refused }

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

// away is how long a refused gateway should wait. If it came back sooner than its pace
// would have had it, the refusal would add to the load.
func (c *crowding) away(pace float64) time.Duration {
	away := awayWaits * c.wait
	if pace > 0 {
		away = max(away, time.Duration(float64(time.Second)/pace))
	}
	return min(away, longestAway)
}

// shed refuses screened writes while requests wait for a core, since the fair rate
// takes seconds to come down. The request had so many writes before screening.
func (in *Ingress) shed(s *scratch, results []api.Result, judged int) {
	load := &in.crowding
	if load.crowded && load.refusedPart() < shedPart {
		s.candidates = slices.DeleteFunc(s.candidates, func(c candidate) bool {
			if load.wait < swampedWait && in.gate.Limiting() && !c.offer.Following() {
				return false
			}
			s.noteRefused(&c)
			in.refuse(&c, api.OverCapacity, results)
			results[c.at].RetryAfterMS = int64(float64(load.away(results[c.at].Pace).Milliseconds()) * (0.5 + in.Random.Float64()))
			return true
		})
	}
	load.count(judged, judged-len(s.candidates))
}

package rank

import (
	"math"
	"time"
)

const (
	coreWaitMemory = 3 * time.Second
	// A round trip takes several turns at a core, each of which may wait as the loop does.
	waitsInTrip = 8
	// A follower has little to do, and is soon given a core. As the leader of the same load, its delay could be so many of those waits.
	waitsAsLeader = 40
)

// coreWait is how late the loop has lately been for its ticks, on average.
type coreWait struct{ mean float64 }

func (c *coreWait) note(late time.Duration) {
	late = min(max(late, 0), longestSpike)
	kept := math.Exp(-float64(watchEvery+late) / float64(coreWaitMemory))
	c.mean = float64(late) + (c.mean-float64(late))*kept
}

// OnTick takes how late the loop is for a tick.
func (m *Meter) OnTick(late time.Duration) { m.coreWait.note(late) }

// ShortOfCores reports whether a leader's cores explain its delay.
func (s Speed) ShortOfCores() bool {
	return s.Delay > leastDelay && !s.RegionSlow && waitsInTrip*s.CoreWait >= s.Delay
}

// AsShortOfCores reports whether they do, and another voter's may do no better.
// Its links show nothing of that until it has the leader's work.
func (s Speed) AsShortOfCores(other Speed) bool {
	return s.ShortOfCores() && waitsAsLeader*other.CoreWait >= s.Delay
}

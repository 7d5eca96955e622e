package flow

import "time"

const (
	climbStep     = 1.5   // times the wait
	climbGain     = 1.045 // times the commit rate, that a step up must buy
	climbHorizons = 4.0   // to settle, and again to measure
	longestWait   = 0.5   // seconds
)

// climb finds the wait by trial. While gateways are limited it tries a longer or a
// shorter one, and keeps the longer of the two only if the commit rate follows.
type climb struct {
	began    time.Time
	during   sample
	baseRate float64 // zero while the base is being measured
	baseWait float64
	down     bool
}

func (k *climb) learn(now time.Time, s sample, c *capacity, limiting bool) {
	age := now.Sub(k.began).Seconds() / c.horizon()
	switch {
	case !limiting:
		k.began, k.during, k.baseRate = now, sample{}, 0
		return
	case age < climbHorizons:
		return
	}
	if k.during = k.during.plus(1, s); age < 2*climbHorizons {
		return
	}
	rate := k.during.bytes / k.during.busy
	k.began, k.during = now, sample{}
	if k.baseRate > 0 {
		if kept := k.down && rate*climbGain > k.baseRate || !k.down && rate > climbGain*k.baseRate; !kept {
			c.climbed, k.baseRate, k.down = k.baseWait, 0, !k.down
			return
		}
	}
	k.baseRate, k.baseWait = rate, c.wait()
	k.down = k.down && c.wait() > waitOfTarget*c.target || c.wait() >= longestWait
	if c.climbed = min(c.wait()*climbStep, longestWait); k.down {
		c.climbed = k.baseWait / climbStep
	}
}

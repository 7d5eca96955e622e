package flow

import "math"

// fairRate is the bytes a second that each gateway may have. Zero is no limit.
type fairRate float64

// steer takes a step of some seconds, in which so many bytes a second found no
// credit. It moves toward the rate at which gateways ask for just what commits.
func (f *fairRate) steer(step float64, c *capacity, l *load, starved, pressure float64) {
	l.measurePaused(step, c, starved, float64(*f))
	// The load should change by this part of itself: to capacity, and then by a little
	// more to mend the queue. A ceiling or the cores may be the tighter limit.
	taken := l.wanted/c.usable() + l.paused
	// A queue that is nearly right is mended gently, or the rate would swing about it.
	mend := queueGain * l.spare * (nearGain + (1-nearGain)*math.Abs(l.spare))
	change := min(max(1-taken, -1)+mend, (targetFullness/max(l.fullness, 1/mostHeadroom)-1)/2)
	// A refusal pauses a whole gateway, so it hides more demand than it shows.
	gain := passingGain + (starvedGain-passingGain)*min(pressure, overloaded)
	cut := mostCut * math.Tanh(gain/mostCut*starved/max(l.wanted, c.usable()*(1-l.fullness), 1))

	// Only heavy gateways follow the rate, and each learns of it as it writes. An idle
	// cluster need not wait for that, and a cut shows without waiting for commits.
	learning := lagWrites * l.heavyBytes / float64(*f)
	busy := clamp(max(min(taken, 1-l.spare), l.fullness/targetFullness), 0, 1)
	// Where the queue holds few writes, heavy gateways may all pause at once by chance.
	if lull := busyHorizons * c.horizon() * l.chance(c) / c.work(1); lull > 0 {
		busy = max(busy, toward(l.busy, busy, step, lull))
	}
	l.busy = busy
	// Where most of the load follows, each step moves much of it, and chance must not steer.
	care := heavyLag * l.following * l.following * c.horizon()
	speed := steerGain*change/(c.horizon()+(learning+care)*busy*math.Sqrt(busy)) - cut/(DefaultTarget.Seconds()+c.trip+learning)
	// The lull after a burst is no lasting room. If the rate rose to fill it, the next burst would overflow.
	if speed > 0 && l.bursting {
		speed *= riseAfterBurst
	}

	rate := max(float64(*f)*math.Exp(speed*step/max(l.following, leastHeavy)), leastFairRate)
	if *f = fairRate(rate); rate > 2*c.usable() {
		*f = 0
	}
}

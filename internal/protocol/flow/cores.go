package flow

import (
	"cmp"
	"math"
)

// cores is the other limit on capacity. Requests that wait for a core are a queue like that at
// the disks, and while it stands, the cores are doing all that they can. Rates are bytes a second.
type cores struct {
	// rate is what they can take. It is zero unless a queue has shown that lately.
	rate float64
	// work is what they are doing, as the accepted writes that would cost as much, and peak the most of late.
	work, peak float64
	// waits is the length of the queue.
	waits float64
	// stoodFor is the seconds for which the queue has been long, and calmFor those since it last stood.
	stoodFor, calmFor float64
}

// standing reports whether the queue has outlasted a burst, or a pause of the process.
func (k *cores) standing() bool { return k.stoodFor > firstBurst }

// nearlyFull reports whether the cores have a known limit, and have not settled far below it.
func (k *cores) nearlyFull() bool {
	return k.rate > 0 && (k.calmFor < burstPeriod || k.work > k.rate/2)
}

// learn takes the work of some seconds, and how long requests waited for it.
func (k *cores) learn(elapsed, work, wait float64, c *capacity) {
	k.work = toward(k.work, work, elapsed, c.turnaround())
	k.peak = max(k.work, k.peak*kept(elapsed, useMemory))
	k.waits = toward(k.waits, wait/c.wait(), elapsed, c.quick())
	step := min(elapsed, 2*stepEvery.Seconds())
	if k.stoodFor += step; k.waits < shortWaits {
		k.stoodFor = 0
	}
	switch k.calmFor += step; {
	case k.standing():
		// The longer the queue, the more of their time goes to new connections, which end with it.
		memory := useMemory * math.Pow(max(k.waits, 1), 4)
		k.rate, k.calmFor = max(toward(cmp.Or(k.rate, k.peak), k.work, step, memory), leastRate), 0
	case k.calmFor > usualMemory:
		k.rate = 0
	case k.work > targetFullness*k.rate:
		// Only trying shows that they can take more, and the longer they have had no queue, the more boldly.
		k.rate *= math.Exp(step * k.calmFor / (coresProbeTime * coresProbeTime))
	}
}

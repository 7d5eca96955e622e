package flow

import (
	"cmp"
	"math"
)

// cores is the other limit on capacity. Requests that wait for a core are a queue like that at
// the disks, and while it stands, the cores are doing all that they can. Rates are bytes a second.
type cores struct {
	// rate is what they can take. It is zero until a queue has shown that.
	rate float64
	// work is what they have done lately, as the accepted writes that would cost as much.
	work float64
	// waits is the length of the queue, and stoodFor the seconds for which it has been long.
	waits, stoodFor float64
	// calmFor is the seconds since it last stood.
	calmFor float64
}

// standing reports whether the queue has outlasted a burst, or a pause of the process.
func (k *cores) standing() bool { return k.stoodFor > firstBurst }

// learn takes the work of some seconds, and how long requests waited for it.
func (k *cores) learn(elapsed, work, wait float64, c *capacity) {
	k.work = toward(k.work, work, elapsed, c.horizon())
	k.waits = toward(k.waits, wait/c.wait(), elapsed, c.quick())
	step := min(elapsed, 2*stepEvery.Seconds())
	if k.stoodFor += step; k.waits < shortWaits {
		k.stoodFor = 0
	}
	switch k.calmFor += step; {
	case k.standing():
		k.rate, k.calmFor = max(toward(cmp.Or(k.rate, k.work), k.work, step, useMemory/2), leastRate), 0
	case k.rate > mostFairRate*c.rate:
		k.rate = 0
	default:
		// Only trying shows that they can take more, and the longer they have had no queue, the more boldly.
		k.rate *= math.Exp(step * k.calmFor / (coresDoubt * coresDoubt))
	}
}

package spread

import (
	"math/rand/v2"
	"testing"
	"time"
)

// runAmidNoise is a rush that comes in bursts, on hosts that now and then withhold a core, a link or a disk.
func (c *cluster) runAmidNoise(random *rand.Rand, length time.Duration) {
	stall := func(part float64, mean time.Duration) time.Duration {
		if random.Float64() >= part*float64(ms)/float64(mean) {
			return 0
		}
		return time.Duration(random.ExpFloat64() * float64(mean))
	}
	rate, disksBackAt := rushRate, make([]time.Time, len(c.validators))
	for range length / ms {
		if random.IntN(15) == 0 {
			rate = rushRate * (3 + random.IntN(15)) / 10
		}
		for i, v := range c.validators {
			if pause := stall(0.05, 5*ms) + stall(0.01, 40*ms); pause > 0 && v != c.leader() {
				v.stalledUntil = c.now.Add(pause)
			}
			v.linkFreeAt = c.now.Add(max(v.linkFreeAt.Sub(c.now), 0) + stall(0.1, 5*ms) + stall(0.01, 30*ms))
			disksBackAt[i] = c.now.Add(max(disksBackAt[i].Sub(c.now), stall(0.03, 60*ms)))
			if v.diskRate = 3 * rushRate; disksBackAt[i].After(c.now) {
				v.diskRate = 0
			}
		}
		c.run(ms, rate)
	}
}

// Every commit waits in the queue of the leader's link, so late relays must not make that longer.
func TestNoiseDoesNotLoadTheLeadersLink(t *testing.T) {
	c := newCluster(t, "aaabbbccc", true)
	for _, v := range c.validators {
		v.linkRate = rushRate * 5 / 2
	}
	c.runAmidNoise(rand.New(rand.NewPCG(1, 2)), 20*time.Second)
	c.atMost("copies from the leader", c.copies(c.leader().sentBytes), 1.6)
	c.atMost("copies between regions", c.copies(c.crossedBytes), 2.2)
	c.atMost("median commit", c.wait(0.5), 35)
	c.atMost("p99 of commits", c.wait(0.99), 150)
}

package spread

import (
	"testing"
	"time"
)

// A line carries two thirds of the log, so a region gains only if each entry enters it once, and by both of its lines.
func TestARegionCatchesUpOverFullLines(t *testing.T) {
	const rate = 3800
	for name, away := range map[string]int{"near": 3, "far": 6} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, "aaabbbccc", true)
			c.run(3*time.Second, rate/10)
			c.origins, c.lineRate, c.window = c.validators, rate*2/3, 200
			for _, v := range c.validators {
				v.diskRate = rate * 5 / 4
			}
			if c.run(10*time.Second, rate); c.behind(c.validators...) {
				t.Error("some have stayed behind since the rush began")
			}
			c.cutOff(c.validators[away:][:3]...)
			c.run(4*time.Second, rate)
			c.heal()
			c.reset()
			c.run(16*time.Second, rate*3/4)
			if c.behind(c.validators...) {
				t.Error("some are behind after four times the absence")
			}
			c.atMost("copies between regions", c.copies(c.crossedBytes), 2.5)
		})
	}
}

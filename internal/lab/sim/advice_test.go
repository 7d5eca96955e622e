//go:build extras

package sim

import (
	"testing"
	"time"
)

// The other two would check half as much again, and their writes would wait longer than the slow one's did.
func TestASlowValidatorOfThreeSendsGatewaysAwayOnlyOutsideARush(t *testing.T) {
	t.Parallel()
	schedule(t, 3, func(w *world, leader *machine, followers []*machine) {
		slow := followers[0]
		slow.throttle(w.now + 16*time.Second)
		if w.offerFor(600, 6*time.Second); !slow.process.said.Slow {
			w.failf("%s does not say that it is slow", slow)
		}
		w.plan.bytesPerSecond = 100 << 10
		w.offerFor(600, 5*time.Second)
		for range 10 {
			if w.offerFor(600, 500*ms); slow.process.said.Slow {
				w.failf("%s says that it is slow, with %+v", slow, leader.process.node.Status().Flow)
			}
		}
	}, heavyLoad, func(p *plan) { p.bound.MaxBacklog *= 10 })
}

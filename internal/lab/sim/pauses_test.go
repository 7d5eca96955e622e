package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// A busy host stops all its processes at once, for longer than the election timeout.
func TestAPauseOfTheWholeHostLeavesNoWriteInDoubt(t *testing.T) {
	schedule(t, 5, func(w *world, _ *machine, _ []*machine) {
		elections := len(w.ledger.leaders)
		for _, length := range []time.Duration{100 * ms, 450 * ms, 600 * ms, 600 * ms, 1500 * ms} {
			w.offer(500, time.Second)
			w.inject(faultNamed("pause"), w.machines, w.now+length)
			w.pass(length + 20*ms)
		}
		w.offer(500, time.Second)
		if unknown := w.report.Reached[string(api.TimedOut)] + w.report.Reached[string(api.LeaderLost)]; unknown > 0 || len(w.ledger.leaders) != elections {
			w.failf("the pauses left %d writes in doubt, and caused %d elections", unknown, len(w.ledger.leaders)-elections)
		}
	})
}

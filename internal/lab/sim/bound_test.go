package sim

import (
	"testing"

	"github.com/weirlog/weir/api"
)

// Grants of the old bound are still in force for a moment, though no write had come to use them.
func TestABoundLoweredInAnIdleClusterHoldsOnceItsGrantsAreGone(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, _ []*machine) {
		lower := w.plan.bound
		higher := api.Bound{MaxBacklog: 10 * lower.MaxBacklog, MaxBacklogBytes: lower.MaxBacklogBytes}
		for _, bound := range []api.Bound{higher, lower} {
			w.pass(2 * grantLife)
			w.insist(&api.Command{SetBound: &bound})
			w.await("the bound is set", w.operator.busy)
		}
		expect := func(want int64) {
			if got := w.ledger.boundInForce(); got != want {
				w.failf("the bound in force is taken to be %d, not %d", got, want)
			}
		}
		expect(higher.MaxBacklog)
		w.pass(grantLife)
		expect(lower.MaxBacklog)
	})
}

//go:build extras

package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// Equal disks that a rush keeps full leave a joiner next to nothing to gain by, unless the leader holds back for it.
func TestAJoinerFarBehindCatchesUpInARush(t *testing.T) {
	t.Parallel()
	const capacity, rush, behind, longest = 200, 300, 15 * time.Second, 75 * time.Second
	schedule(t, 5, func(w *world, _ *machine, followers []*machine) {
		joiner := followers[0]
		joiner.wipe()
		w.offerFor(rush, behind)
		joiner.start()
		began := w.now
		for joiner.process.node.Status().Phase != api.PhaseFollower {
			if w.offerFor(rush, time.Second); w.now-began > longest {
				w.failf("%s has not joined in %v:\n%s", joiner, longest, w.describe())
			}
		}
	}, slowDisks, func(p *plan) { p.payloadBytes, p.bytesPerSecond, p.cachesAll = 10_000, capacity*10_100, true })
}

package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// A batch is split only if it is large and commits are slow, which the random plans seldom give.
func TestSplitBatchesOutlastAPowerCut(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
		w.plan.payloadBytes, w.plan.syncDelay = 30, 60*ms
		w.plan.bytesPerSecond = 16 << 20
		w.offer(25_000, 500*ms)
		if w.report.Reached["split batch"] == 0 {
			w.failf("no batch was split")
		}
		w.plan.syncDelay = 4 * ms
		leader.losePower(w.now + time.Second)
		w.pass(2 * time.Second)
	}, func(p *plan) {
		p.bound = api.Bound{MaxBacklog: api.DefaultMaxBacklog, MaxBacklogBytes: api.DefaultMaxBacklogBytes}
		p.segmentBytes, p.indexSpan = 1<<20, 4096
	})
}

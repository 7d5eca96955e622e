package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// offer sends single new writes at a rate, whatever the hints say, and returns how
// many committed in a second. Each refusal must come at the instant of its request.
func (w *world) offer(perSecond float64, length time.Duration) (goodput float64) {
	first := w.report.Reached["committed"]
	for end := w.now + length; w.now < end; w.pass(w.around(time.Duration(float64(time.Second) / perSecond))) {
		p, a := w.anyRunning(), w.newWrite(pick(w.random, w.load.gateways...)).attempt()
		w.submit(p, a)
		if w.pass(0); !a.answered && (a.ruledOut || a.acceptedAt != w.now) {
			w.failf("%s has neither accepted a write nor answered it", p)
		}
	}
	return float64(w.report.Reached["committed"]-first) / length.Seconds()
}

// Simulated time makes the rates exact, which no run of real processes can.
func TestATenfoldFloodKeepsFourFifthsOfCapacity(t *testing.T) {
	const diskLimit, recordBytes = 500, 1100
	schedule(t, 5, func(w *world, _ *machine, _ []*machine) {
		w.plan.payloadBytes, w.plan.bytesPerSecond = recordBytes-100, diskLimit*recordBytes
		var capacity float64
		for _, load := range []float64{0.6, 0.8, 1, 1.25} {
			w.offer(load*diskLimit, time.Second)
			capacity = max(capacity, w.offer(load*diskLimit, 2*time.Second))
		}
		elections := len(w.ledger.leaders)
		for range 3 {
			goodput := w.offer(10*capacity, 2*time.Second)
			t.Logf("%.0f writes a second committed, of a capacity of %.0f", goodput, capacity)
			if goodput < 0.8*capacity {
				w.failf("that is too few")
			}
		}
		if unknown := w.report.Reached[string(api.TimedOut)] + w.report.Reached[string(api.LeaderLost)]; unknown > 0 || len(w.ledger.leaders) != elections {
			w.failf("the flood left %d writes in doubt, and caused %d elections", unknown, len(w.ledger.leaders)-elections)
		}
	}, func(p *plan) {
		p.bound = api.Bound{MaxBacklog: api.DefaultMaxBacklog, MaxBacklogBytes: api.DefaultMaxBacklogBytes}
		p.segmentBytes, p.indexSpan = 1<<20, 4096
	})
}

//go:build extras

package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// A busy host stops all its processes at once, for longer than the election timeout.
// Afterwards the leader, which has the most to do, is a little late with its disk and its entries.
func TestAPauseOfTheWholeHostCausesNoElectionAndNoDoubt(t *testing.T) {
	schedule(t, 5, func(w *world, leader *machine, _ []*machine) {
		elections := len(w.ledger.leaders)
		for range 10 {
			w.offer(500, 2*time.Second)
			until := w.now + w.between(450*ms, 1200*ms)
			leader.drive.hungUntil = until + 80*ms
			w.cut([]*machine{leader}, w.machines, until+80*ms, wire.Bulk)
			w.offer(500, 10*ms)
			for _, m := range w.machines {
				m.process.pause(until + w.between(0, 10*ms))
			}
			w.pass(until + 20*ms - w.now)
		}
		w.offer(500, time.Second)
		unknown := w.report.Reached[string(api.TimedOut)] + w.report.Reached[string(api.LeaderLost)]
		if unknown > 0 || len(w.ledger.leaders) != elections {
			w.failf("the pauses left %d writes in doubt, and caused %d elections", unknown, len(w.ledger.leaders)-elections)
		}
	})
}

//go:build extras

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestAnOutageLeavesNoRecordUndated(t *testing.T) {
	for _, size := range []int{3, 5} {
		for delay := time.Duration(0); delay < 600*ms; delay += 100 * ms {
			for _, restartsAll := range []bool{false, true} {
				schedule(t, size, func(w *world, leader *machine, followers []*machine) {
					w.write(leader, 1)
					for _, m := range followers {
						m.kill()
					}
					w.pass(delay)
					w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
					w.pass(3 * time.Second)
					if restartsAll {
						leader.kill()
						leader.start()
					}
					for _, m := range followers {
						m.start()
					}
					for range 300 { // so that some write meets the new leader's first moment
						if w.pass(10 * ms); leader.process != nil && leader.process.node != nil {
							w.submit(leader.process, w.newWrite(w.load.gateways[0]).attempt())
						}
					}
					w.awaitService(w.members)
					all, err := readThrough(w.leader().process.node.Reader, api.Filter{})
					if err != nil || len(all) < 2 {
						w.failf("the log has %d records: %v", len(all), err)
					}
					for _, r := range all {
						if r.Time.IsZero() {
							w.failf("position %d, sent %v after the followers died, has no time", r.Position, delay)
						}
					}
				})
			}
		}
	}
}

func TestRecordsAreDatedAtOnceAfterALongOutage(t *testing.T) {
	schedule(t, 3, func(w *world, _ *machine, _ []*machine) {
		for _, m := range w.machines {
			m.kill()
		}
		w.pass(2 * time.Hour)
		for _, m := range w.machines {
			m.start()
		}
		w.awaitService(w.members)
		w.write(w.leader(), 3)
		all, err := readThrough(w.leader().process.node.Reader, api.Filter{})
		if i := slices.IndexFunc(all, func(r api.Record) bool { return r.Time.IsZero() }); err != nil || i >= 0 {
			w.failf("of %d records, the one at index %d has no time: %v", len(all), i, err)
		}
	})
}

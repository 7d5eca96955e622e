package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

// One sequence of ordered requests goes through each validator all the while, and so must span both terms.
func TestAHandoverTurnsNoWriteAway(t *testing.T) {
	for name, handOver := range map[string]func(w *world, leader *machine){
		"a move":          func(w *world, _ *machine) { w.sendOnce(&api.Command{MoveLeader: &api.Named{}}, nil) },
		"a graceful stop": func(_ *world, leader *machine) { leader.process.onLoop(leader.process.node.Shutdown) },
	} {
		t.Run(name, func(t *testing.T) {
			schedule(t, 5, func(w *world, leader *machine, followers []*machine) {
				const requests, gap = 100, 10 * ms
				committed := 0
				for nth, m := range followers {
					order := api.Order{Sequence: api.ID{byte(nth + 1)}, Epoch: api.FirstEpoch}
					var last *content
					for i := range requests {
						w.after(time.Duration(i)*gap, func() {
							c := w.newWrite(w.load.gateways[0])
							c.follows, last, order.Offset = last, c, uint32(i)
							w.request(m.process, new(order), []*attempt{c.attempt()}, func(results []api.Result) {
								if committed++; results[0].Outcome != api.Committed {
									w.failf("%s answered write %d with %+v", m, i, results[0])
								}
							})
						})
					}
				}
				w.pass(requests * gap / 2)
				handOver(w, leader)
				if w.pass(requests * gap); w.leader() == leader || committed != requests*len(followers) {
					w.failf("%s leads after %s, and %d writes have committed", w.leader(), leader, committed)
				}
			}, func(p *plan) { p.bound.MaxBacklog, p.latency = 1000, 5*ms })
		})
	}
}

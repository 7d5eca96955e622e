//go:build extras

package sim

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
)

func packsAll(p *plan) { p.packBytes = 1 }

// The origin is in the near region, whose voters every commit needs.
func TestAFaultyOriginHardlyDelaysTheOthersWrites(t *testing.T) {
	named := func(name string) func(*world, *machine, []*machine, time.Duration) {
		return func(w *world, origin *machine, _ []*machine, until time.Duration) {
			w.inject(faultNamed(name), []*machine{origin}, until)
		}
	}
	for name, strike := range map[string]func(w *world, origin *machine, followers []*machine, until time.Duration){
		"killed": named("kill"), "paused": named("pause"), "thin": named("thin links"),
		"cut from one follower": func(w *world, origin *machine, followers []*machine, until time.Duration) {
			w.cut([]*machine{origin}, followers[:1], until, wire.Control, wire.Bulk)
		},
		"whose bodies reach nobody": func(w *world, origin *machine, followers []*machine, until time.Duration) {
			w.cut([]*machine{origin}, followers, until, wire.Bulk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule(t, 9, func(w *world, _ *machine, _ []*machine) {
				w.prefer("home")
				w.pass(5 * time.Second)
				origin := w.inRegion(regions[1])[0]
				if w.offerFor(300, time.Second); w.report.Reached["a follower was sent only the order"] == 0 {
					w.failf("no body became an entry")
				}
				strike(w, origin, without(w.machines, origin, w.leader()), w.now+3*time.Second)
				end, last, lastAt := w.now+4*time.Second, w.ledger.last, w.now
				w.offerUntil(300, w.machines, func() bool {
					if w.ledger.last != last {
						last, lastAt = w.ledger.last, w.now
					} else if w.now-lastAt > 100*ms {
						w.failf("commits have stopped for %v", w.now-lastAt)
					}
					return w.now >= end
				})
			}, heavyLoad, threeRegions, packsAll)
		})
	}
}

// Followers hold bodies and places of the old term while the new leader gives the same indexes to others.
func TestBodiesOutliveNoLeader(t *testing.T) {
	t.Parallel()
	schedule(t, 5, func(w *world, _ *machine, _ []*machine) {
		for range 5 {
			leader := w.leader()
			followers := without(w.machines, leader)
			w.onPaths(followers, followers[:3], func(p *path) { p.stallUntil = w.now + 200*ms })
			w.offerFor(500, w.between(5*ms, 60*ms))
			w.inject(faultNamed(pick(w.random, "kill", "pause")), []*machine{leader}, w.now+time.Second)
			w.offerFor(300, 3*time.Second)
		}
		if w.report.Reached["a body was late"] == 0 {
			w.failf("the schedule missed its mark: no body was late")
		}
	}, heavyLoad, packsAll)
}

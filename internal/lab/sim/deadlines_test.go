package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

var withDeadlines = flag.Bool("deadlines", false, "give gateways deadlines in the tests of recoveries too")

func TestDeadlinesAmidFaults(t *testing.T) {
	const usualSeeds = 40
	count, reached := *seedCount, map[string]int{}
	if count == quickSeeds {
		count = usualSeeds
	}
	playSeeds(t, *firstSeed, count, reached, func(seed uint64) (Report, error) {
		return run(seed, storyWriter(), func(p *plan) { p.deadlines, p.bundles = true, seed%2 == 0 })
	})
	for _, path := range []string{
		"late", "fate: expired", "fate: held", "fate: open", "fate: too_old", "duplicate", "bundle in the log", "void won", "leader_lost", "trimmed the log", "level raised",
	} {
		if t.Logf("%9d %s", reached[path], path); reached[path] == 0 && count >= usualSeeds {
			t.Errorf("no run reached %q", path)
		}
	}
}

// The gateway's clock is as wrong as the validators', so it has IDs of next year expired.
func TestPaymentsGoOnAfterEveryClockWasAYearAhead(t *testing.T) {
	const deadline, year = 10 * time.Second, 365 * day
	playSeeds(t, 1, 2, map[string]int{}, func(seed uint64) (Report, error) {
		return playScript(seed, nil, func(w *world) {
			g := w.load.gateways[1]
			expire := func(c *content) {
				w.await("an overdue ID expires", func() string {
					if c.expired != nil {
						return ""
					}
					w.expire(w.machines[0].process, g, c.write)
					return "it has not"
				})
			}
			w.insist(&api.Command{SetDeadline: &api.SetDeadline{Names: []string{g.name}, MS: uint32(deadline.Milliseconds())}})
			w.await("the deadline is set", w.operator.busy)
			w.awaitService(w.members)
			expire(w.newWriteAt(g, w.trueTime().Add(-2*deadline)))

			w.misled = true
			w.setClocks(year, false)
			w.pass(2 * time.Minute)
			expire(w.newWriteAt(g, w.trueTime()))
			expire(w.newWriteAt(g, w.trueTime().Add(year-2*deadline)))
			w.setClocks(0, false)
			w.pass(time.Second)

			fresh := &probe{content: w.newWriteAt(g, w.trueTime())}
			w.await("a new payment commits", func() string { return fresh.advance(w.machines[0].process) })
		})
	})
}

func TestAnOverduePaymentTakesNoCredit(t *testing.T) {
	schedule(t, 3, func(w *world, leader *machine, _ []*machine) {
		g, ingress := w.load.gateways[1], leader.process.node.Ingress
		w.insist(&api.Command{SetDeadline: &api.SetDeadline{Names: []string{g.name}, MS: 1000}})
		w.await("the deadline is set", w.operator.busy)
		w.pass(time.Second)
		before := ingress.Status().Accepted
		w.submit(leader.process, w.newWriteAt(g, w.trueTime().Add(-time.Minute)).attempt())
		if w.pass(time.Second); ingress.Status().Accepted != before {
			w.failf("the ingress has accepted it")
		}
	}, func(p *plan) { p.deadlines = true })
}

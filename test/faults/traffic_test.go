//go:build extras

package faults

import (
	"fmt"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/figure"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/report"
	"github.com/weirlog/weir/internal/lab/scenario"
)

// Groups of gateways, as a scenario file has them. Their timeout is longer than a
// validator's own, so an unknown outcome is the cluster's doing.
const (
	// merchants keep each write until it commits, and obey the hints.
	merchants = "{count: 300, payload_bytes: 410, timeout: 15s, retry: hint, resend: {fraction: 0.01, after: 2s}}"
	// oneShots never retry, so any duplicate that a validator meets is its own doing.
	oneShots = "{count: 300, payload_bytes: 410, timeout: 15s, retry: none}"

	maxConnections = 2000
)

// traffic is the bench's open-loop load, running until the test stops it.
type traffic struct {
	generator *load.Generator
	done      <-chan struct{}
	log       *check.Log
	total     report.Tally

	mu      sync.Mutex
	acked   int
	highest uint64
}

// offer starts a group of gateways, which send to some validators or else to all.
func (r *rig) offer(group string, rate float64, via ...int) {
	r.t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, "{name: faults, gateways: [%s], phases: [{for: 1h, rate: %f}]}", group, rate))
	r.must(err)
	population := load.NewPopulation(s, load.Whole, load.Signing{Scheme: api.Synthetic, Secret: r.Token()})
	r.must(r.AddGateways(r.ctx, population.Registrations()))
	if len(via) == 0 {
		via = r.all()
	}
	var endpoints []load.Endpoint
	for _, i := range via {
		endpoints = append(endpoints, load.Endpoint{Address: r.HTTPAddrs()[i]})
	}

	ledger := population.NewLedger(&r.violations)
	tr := &traffic{log: check.NewLog(ledger, 1, true)}
	tr.generator, err = load.New(load.Options{
		Population: population, LogID: r.LogID(), Main: load.Route{Endpoints: endpoints}, Connections: maxConnections, Ledger: ledger, Observer: tr,
	})
	r.must(err)
	tr.generator.Warm(r.ctx)
	tr.done, r.traffic = tr.generator.Start(r.ctx, time.Now()), tr
	r.t.Cleanup(func() {
		<-tr.done
		tr.generator.Close()
	})
	r.awaitAcks(1)
}

func (tr *traffic) Acked(position uint64, _ time.Duration) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.acked++
	tr.highest = max(tr.highest, position)
}

// No group here asks for either.
func (tr *traffic) ReadBack(load.Receipt) {}
func (tr *traffic) LookUp(load.Lookup)    {}

// progress counts the acknowledgements so far, and gives their highest position.
func (tr *traffic) progress() (acked int, highest uint64) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return tr.acked, tr.highest
}

// tally is all that the gateways have counted so far.
func (tr *traffic) tally() *report.Tally {
	tr.generator.Collect(func(_ report.Slot, t *report.Tally) { tr.total.Merge(t) })
	return &tr.total
}

// stop returns once every attempt has its outcome.
func (tr *traffic) stop() {
	tr.generator.EndPhase(0)
	<-tr.done
}

// awaitAcks waits for so many more acknowledgements, for as long as they keep
// coming, and returns how many came in a second.
func (r *rig) awaitAcks(more int) (perSecond float64) {
	r.t.Helper()
	began := time.Now()
	first, _ := r.traffic.progress()
	seen, seenAt := first, began
	for seen < first+more {
		time.Sleep(pollPeriod)
		if acked, _ := r.traffic.progress(); acked > seen {
			seen, seenAt = acked, time.Now()
		} else if time.Since(seenAt) > patience {
			r.t.Fatalf("no write has been acknowledged for %v:%v", patience, r.view())
		}
	}
	return float64(seen-first) / time.Since(began).Seconds()
}

// failOver strikes the leader. Another must lead and have a new write of the
// traffic's acknowledged, and on a quiet host within the limit.
func (r *rig) failOver(limit time.Duration, strike func(leader int) error) (deposed int) {
	r.t.Helper()
	before := r.awaitWhole()
	deposed = before.leader()
	r.must(strike(deposed))
	struck := time.Now()
	elected := r.await("another leader than "+r.Name(deposed), func(v view) bool {
		return v.leader() >= 0 && v.leader() != deposed && v[v.leader()].Ready
	})
	r.await("commits to resume", func(view) bool {
		_, highest := r.traffic.progress()
		return highest > elected.front()
	})
	figure.RealAtMost(r.t, "time until commits resume", time.Since(struck), limit)
	return deposed
}

// CheckIn implements part of load.Observer. No fault test judges the count of waiting writes.
func (*traffic) CheckIn(api.CheckIn) {}

func (*traffic) Expire(_ api.CheckIn, done func([]api.Fate)) { go done(nil) }

package whole

import (
	"context"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
)

// alwaysBundles is true of about half of the gateways.
func (w *world) alwaysBundles(gateway string) bool {
	return w.dice("bundles of " + gateway).chance(0.5)
}

// bundles allows them to some more gateways for a time. All make them by themselves while they may.
func bundles(w *world) feature {
	change := act{"a change of who may bundle", func(d *dice) {
		ctx, cancel := context.WithTimeout(w.busy, 5*time.Second)
		defer cancel()
		name := pick(d, w.cluster.gateways()...)
		result, err := w.cluster.operator.Admin(ctx, api.Command{SetBundles: &api.SetBundles{Name: name, Allowed: w.alwaysBundles(name) || d.chance(0.7)}})
		w.tell("operator: %s %v", result.Message, err)
	}}
	return feature{faults: []act{change}, judge: w.judgeBundles}
}

// judgeBundles checks that every bundle in the log is whole, and is what its gateway signed.
func (w *world) judgeBundles(log *finalLog) {
	for rest := log.records; len(rest) > 0; {
		first := rest[0]
		count := min(max(int(first.Bundle.Count), 1), len(rest))
		if first.Bundle.Count > 0 {
			key := [api.KeyBytes]byte(w.cluster.keysOf(first.Gateway)[first.KeyVersion-1].PublicKey())
			if err := api.VerifyBundle(w.scheme, &key, log.LogID, rest[:count]); err != nil {
				w.failf("the bundle at %d, of which this is %+v: %v", first.Position, first.Bundle, err)
			}
			w.reach("a bundle of " + first.Gateway)
		}
		rest = rest[count:]
	}
}

// checkEnd fails if a page says that the log ends within a bundle.
func (l *ledger) checkEnd(to string, page api.Page) {
	for _, r := range page.Records {
		if end := r.Position - uint64(r.Bundle.Index) + uint64(r.Bundle.Count) - 1; r.Bundle.Count > 0 && page.Last >= r.Position && page.Last < end {
			l.failf("%s was told that the log ends at %d, in a bundle that ends at %d", to, page.Last, end)
		}
	}
}

// drawLegs gives some writes further legs, if their gateway is always allowed bundles.
func (w *world) drawLegs(d *dice, first write) (legs [][]byte) {
	if !w.alwaysBundles(first.gateway) {
		return nil
	}
	further := pick(d, 0, 0, 0, 1, 2, 7)
	for i := range further {
		leg := payloadOf(d, fmt.Sprint("leg ", i+1))
		w.ledger.send(write{first.gateway, api.LegID(first.id, i+1, 1+further)}, leg)
		legs = append(legs, []byte(leg))
	}
	return legs
}

// judgeLegs fails unless the log has all of a write's legs, as one bundle, or none.
func (w *world) judgeLegs(log *finalLog, first write, legs [][]byte) {
	head := log.byWrite[first]
	paid := len(head.Payload) > 0
	for i := range legs {
		leg, found := log.byWrite[write{first.gateway, api.LegID(first.id, i+1, 1+len(legs))}]
		if found != paid || paid && (leg.Position != head.Position+uint64(i+1) || int(leg.Bundle.Count) != 1+len(legs)) {
			w.failf("%s is at %d (void: %t), but its leg %d of %d is at %d, as %+v", first, head.Position, head.Void, i+1, len(legs), leg.Position, leg.Bundle)
		}
		w.reach(fmt.Sprintf("legs of %s that are paid: %t", first.gateway, paid))
	}
}

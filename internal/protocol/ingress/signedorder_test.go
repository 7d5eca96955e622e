package ingress

import (
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestABundleThatNamesItsPlaceIsTakenOnlyThere(t *testing.T) {
	type pair struct {
		order          *api.Order
		charge, refund []api.Write
	}
	for name, c := range map[string]struct {
		meddle func(*rig, pair) (*api.Order, []api.Write)
		taken  int
	}{
		"untouched": {taken: 3, meddle: func(_ *rig, p pair) (*api.Order, []api.Write) { return p.order, slices.Concat(p.charge, p.refund) }},
		"in steps, as an edge may": {taken: 1, meddle: func(_ *rig, p pair) (*api.Order, []api.Write) {
			p.order.Offset = 2
			return p.order, p.refund
		}},
		"turned round":      {meddle: func(_ *rig, p pair) (*api.Order, []api.Write) { return p.order, slices.Concat(p.refund, p.charge) }},
		"without its first": {meddle: func(_ *rig, p pair) (*api.Order, []api.Write) { return p.order, p.refund }},
		"without its order": {meddle: func(_ *rig, p pair) (*api.Order, []api.Write) { return nil, p.refund }},
		"in no sequence":    {meddle: func(_ *rig, p pair) (*api.Order, []api.Write) { return new(api.Order), p.refund }},
		"behind two others": {meddle: func(r *rig, p pair) (*api.Order, []api.Write) {
			return p.order, slices.Concat(r.genuine(2, 5), p.refund)
		}},
		"behind another one": {meddle: func(r *rig, p pair) (*api.Order, []api.Write) {
			return p.order, slices.Concat(r.bundle(2, 5), p.refund)
		}},
		"in another sequence": {meddle: func(_ *rig, p pair) (*api.Order, []api.Write) {
			p.order.Sequence, p.order.Offset = api.NewSignedSequence(), 2
			return p.order, p.refund
		}},
		"without its epoch": {meddle: func(_ *rig, p pair) (*api.Order, []api.Write) {
			p.order.Epoch = 0
			return p.order, p.charge
		}},
		"with another seed": {meddle: func(_ *rig, p pair) (*api.Order, []api.Write) {
			p.refund[0].Bundle.Seed = p.order.SeedAt(0)
			return p.order, p.refund
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 100)
			p := pair{&api.Order{Sequence: api.NewSignedSequence(), Epoch: api.FirstEpoch}, r.genuine(2, 5), r.genuine(1, 5)}
			r.signer.SignBundle(api.LogID{}, p.order.SeedAt(0), p.charge)
			r.signer.SignBundle(api.LogID{}, p.order.SeedAt(2), p.refund)
			order, writes := c.meddle(r, p)
			results := r.submit(Request{Writes: writes, Order: order})
			if taken := r.Status().Backlog; int(taken) != c.taken {
				t.Errorf("%d writes were accepted: %+v", taken, results)
			}
		})
	}
}

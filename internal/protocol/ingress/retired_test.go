package ingress

import (
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

func TestARetiredKeyCannotUseUpItsGatewaysShare(t *testing.T) {
	r := newRig(t, 1000)
	key, snapshot := r.signer.PublicKey(), r.State.Snapshot()
	page, err := state.DecodePage(0, &wire.GatewayPage{Gateways: []*wire.GatewayPage_Gateway{
		{Name: "shop", Weight: 1, Keys: slices.Concat(key[:], key[:]), Retired: 1},
	}})
	if err != nil {
		t.Fatal(err)
	}
	snapshot.Pages = []*state.Page{page}
	r.State.Restore(snapshot)
	r.grant.FairRate, r.grant.TurnaroundMicros = 1000, 100_000
	r.give()

	for range 200 {
		want(t, r.write(nil), api.Invalid, api.RetiredKey)
	}
	want(t, r.write(func(w *api.Write) { w.KeyVersion = 2 }), "", "")
}

// Another copy of the request committed the writes that this one was refused.
func TestOrderedResultsThatSayCommittedAreAPrefix(t *testing.T) {
	committed := api.Result{Outcome: api.Committed}
	results := []api.Result{committed, {Outcome: api.Refused}, {Outcome: api.Committed, Duplicate: true}, committed}
	hideLaterCommits(results)
	for i, outcome := range []api.Outcome{api.Committed, api.Refused, api.Refused, api.Unknown} {
		if results[i].Outcome != outcome {
			t.Errorf("result %d is %+v", i, results[i])
		}
	}
}

func TestAfterARestoreAKeySignsUnderTheVersionThatItOnceHad(t *testing.T) {
	r := newRig(t, 1000)
	r.Refresh = func() bool { return true }
	key, other := r.signer.PublicKey(), api.NewSigner(api.Synthetic, [api.KeyBytes]byte{99}).PublicKey()
	for _, c := range []struct {
		name    string
		epoch   uint64
		keys    []byte
		retired uint32
		reason  api.Reason
	}{
		{"no rotation can have been undone", api.FirstEpoch, key[:], 0, api.UnknownKey},
		{"it is registered as the first", 7, key[:], 0, ""},
		{"a later key has taken its version", 7, slices.Concat(key[:], other[:]), 0, ""},
		{"it has been retired", 7, slices.Concat(key[:], other[:]), 1, api.BadSignature},
		{"it has been revoked", 7, key[:], 1, api.UnknownKey},
		{"it is not registered", 7, other[:], 0, api.UnknownKey},
	} {
		page, err := state.DecodePage(0, &wire.GatewayPage{Gateways: []*wire.GatewayPage_Gateway{{Name: "shop", Weight: 1, Keys: c.keys, Retired: c.retired}}})
		if err != nil {
			t.Fatal(err)
		}
		snapshot := r.State.Snapshot()
		snapshot.Pages, snapshot.Checkpoint.Cluster.Epoch = []*state.Page{page}, c.epoch
		r.State.Restore(snapshot)
		if got := r.write(func(w *api.Write) { w.KeyVersion, w.Epoch = 2, c.epoch }); got.Reason != c.reason {
			t.Errorf("%s, and its write gets %+v", c.name, got)
		}
	}
}

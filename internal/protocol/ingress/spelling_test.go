package ingress

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

func TestAnOutboxWithAnotherSpellingIsRejected(t *testing.T) {
	r := newRig(t, 1000)
	send := func(stated api.StatedSpelling) *api.Result {
		return r.write(func(w *api.Write) { w.Outbox.Spelling = stated })
	}
	usual, capitals := api.Spelling(0).Stated(), api.CapitalUUIDs.Stated()
	want(t, send(usual), "", "")
	want(t, send(capitals), api.Refused, api.CatchingUp) // it may have been declared a moment ago
	r.Refresh = func() bool { return true }
	want(t, send(capitals), api.Invalid, api.Rejected)

	key, snapshot := r.signer.PublicKey(), r.State.Snapshot()
	page, err := state.DecodePage(0, &wire.GatewayPage{Gateways: []*wire.GatewayPage_Gateway{{Name: "shop", Weight: 1, Keys: key[:], Spelling: uint32(capitals)}}})
	if err != nil {
		t.Fatal(err)
	}
	snapshot.Pages = []*state.Page{page}
	r.State.Restore(snapshot)
	want(t, send(capitals), "", "")
	want(t, send(usual), api.Invalid, api.Rejected)
	want(t, send(0), "", "") // it is no outbox, or one of an earlier release
}

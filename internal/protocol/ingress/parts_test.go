package ingress

import (
	"fmt"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestResultsComeInPartsOnlyWhileAnUnorderedRequestStillWaits(t *testing.T) {
	for order, want := range map[*api.Order]string{nil: "[0 2][3]done", {}: "done"} {
		r, got := newRig(t, 100), ""
		writes := make([]api.Write, 4)
		for i := range writes {
			id := api.ID{byte(i + 1)}
			signature := r.signer.Sign(api.AppendSigned(nil, api.LogID{}, "shop", id, nil))
			writes[i] = api.Write{Gateway: "shop", ID: id, Signature: signature[:]}
		}
		r.SubmitRequest(Request{
			Writes: writes, Results: make([]api.Result, len(writes)), Order: order,
			OnPart: func(known []int32) { got += fmt.Sprint(known) }, Done: func() { got += "done" },
		}, nil)
		r.advance(0)
		r.give(&wire.Receipt{Count: 1, Position: 1}, &wire.Receipt{First: 2, Count: 1, Position: 2})
		r.give(&wire.Receipt{First: 3, Count: 1, Position: 3})
		if r.give(&wire.Receipt{First: 1, Count: 1, Position: 4}); got != want {
			t.Errorf("with the order %v, the calls were %s, and not %s", order, got, want)
		}
	}
}

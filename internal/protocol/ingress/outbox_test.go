package ingress

import (
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/outboxes"
)

func reporting(waiting int64) func(*api.Write) {
	return func(w *api.Write) { w.Outbox = api.NewOutboxReport(waiting, time.Second) }
}

func TestOnlyANewWriteVouchesForItsReport(t *testing.T) {
	r := newRig(t, 4)
	var heard []uint32
	r.OnOutboxReports = func(_ time.Time, reports []outboxes.Report) { heard = append(heard, reports[0].Waiting) }

	forged := r.write(func(w *api.Write) {
		reporting(1)(w)
		w.Signature[0]++
	})
	replayed, conflicting, genuine, mute := r.write(reporting(2)), r.write(reporting(3)), r.write(reporting(4)), r.write(nil)
	refused := r.write(reporting(5))
	r.advance(0)
	r.give(&wire.Receipt{Count: 1, Position: 1, Verdict: wire.Receipt_DUPLICATE}, &wire.Receipt{First: 1, Count: 1, Position: 2, Verdict: wire.Receipt_CONFLICT},
		&wire.Receipt{First: 2, Count: 2, Position: 3})

	want(t, forged, api.Invalid, api.BadSignature)
	want(t, conflicting, api.Invalid, api.Conflict)
	want(t, refused, api.Refused, api.OverCapacity)
	for _, result := range []*api.Result{replayed, genuine, mute} {
		want(t, result, api.Committed, "")
	}
	if !slices.Equal(heard, []uint32{4}) {
		t.Errorf("the reports taken were %v", heard)
	}
}

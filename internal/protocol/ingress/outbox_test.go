package ingress

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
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

func TestEachOutboxIsToldItsOwnPartOfThePace(t *testing.T) {
	paceOf := func(source uint32) float64 {
		r := newRig(t, 4)
		r.grant.FairRate, r.OnOutboxReports = 1e6, func(time.Time, []outboxes.Report) {}
		r.give()
		senders, writes := flow.Senders{1: {1: 0.5, 2: 1.5}}, r.signed(1)
		writes[0].Outbox = api.OutboxReport{Given: true, Waiting: 9, Source: source}
		r.gate.SetSenders(&senders)
		results, _ := r.order(api.Order{}, writes)
		r.give(&wire.Receipt{Count: 1, Position: 1})
		return results[0].Pace
	}
	if slow, fast := paceOf(1), paceOf(2); slow == 0 || math.Abs(fast/slow-3) > 1e-6 {
		t.Errorf("the paces are %v and %v", slow, fast)
	}
}

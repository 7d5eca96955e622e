package ingress

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/signature"
	"github.com/weirlog/weir/internal/storage/record"
)

// signed returns a write for each size of payload.
func (r *rig) signed(sizes ...int) (writes []api.Write) {
	for _, size := range sizes {
		r.nextID++
		w := api.Write{Gateway: "shop", ID: api.ID{r.nextID}, Payload: make([]byte, size)}
		signature := r.signer.Sign(api.AppendSigned(nil, api.LogID{}, w.Gateway, w.ID, w.Payload))
		w.Signature = signature[:]
		writes = append(writes, w)
	}
	return writes
}

// order submits an ordered request, and returns the chains that the leader is sent.
func (r *rig) order(order api.Order, writes []api.Write) (results []api.Result, chains []*wire.Chain) {
	results, r.sent = make([]api.Result, len(writes)), nil
	r.SubmitOrdered(order, writes, results, func() {})
	r.advance(idleReport)
	r.advance(idleReport) // a second Forward lingers
	for _, m := range r.sent {
		chains = append(chains, m.GetForward().GetChains()...)
	}
	return results, chains
}

func wantReasons(t *testing.T, results []api.Result, reasons ...api.Reason) {
	t.Helper()
	if !slices.EqualFunc(results, reasons, func(r api.Result, reason api.Reason) bool { return r.Reason == reason }) {
		t.Fatalf("got %+v, want the reasons %q", results, reasons)
	}
}

func TestOnlyAPrefixOfAnOrderedRequestIsForwarded(t *testing.T) {
	for reason, spoil := range map[api.Reason]func(*rig, *api.Write){
		api.Malformed:    func(_ *rig, w *api.Write) { w.ID = api.ID{} },
		api.BadSignature: func(_ *rig, w *api.Write) { w.Signature[0]++ },
		api.OverCapacity: func(r *rig, _ *api.Write) { r.grant.Ceiling.Bytes = 1000; r.give() },
	} {
		r := newRig(t, 100)
		writes := r.signed(1, 2000, 1)
		spoil(r, &writes[1])
		results, chains := r.order(api.Order{}, writes)
		if wantReasons(t, results, "", reason, api.OutOfOrder); len(chains) != 1 || chains[0].Count != 1 {
			t.Errorf("%s: the leader was sent %v", reason, chains)
		}
	}
}

func TestRoomThatGoesDuringTheChecksCutsAnOrderedRequest(t *testing.T) {
	r := newRigWith(t, api.Ed25519, 100)
	r.RunChecks = func(verifications []*signature.Verification, _ bool) {
		signature.Check(verifications)
		r.grant.Ceiling.Bytes = 1000
		r.give()
	}
	results, _ := r.order(api.Order{}, r.signed(1, 2000, 1))
	wantReasons(t, results, "", api.OverCapacity, api.OutOfOrder)
}

func TestAnOrderedRequestThatSpansForwardsIsOneSequence(t *testing.T) {
	r := newRig(t, 100)
	r.grant.CreditBytes, r.grant.ShareBytes, r.grant.Ceiling.Bytes = 1<<30, 1<<30, 1<<30
	r.give()
	r.write(nil)
	_, chains := r.order(api.Order{}, r.signed(1, fullForward, 1))
	if len(chains) != 2 || chains[0].At != 1 || chains[0].Count != 2 || chains[1].At != 0 || chains[1].Offset != 2 ||
		!slices.Equal(chains[0].Sequence, chains[1].Sequence) || uuid.UUID(chains[0].Sequence) == uuid.Nil {
		t.Fatalf("the leader was sent %v", chains)
	}
}

func TestAnOrderThatCannotHoldIsTurnedDownWhole(t *testing.T) {
	for reason, order := range map[api.Reason]api.Order{api.WrongEpoch: {Epoch: 2}, api.Malformed: {Offset: 1}} {
		r := newRig(t, 100)
		results, chains := r.order(order, r.signed(1, 1))
		if wantReasons(t, results, reason, reason); len(chains) > 0 {
			t.Errorf("%s: the leader was sent %v", reason, chains)
		}
	}
}

func TestADuplicateAfterAFailureIsNotCalledCommitted(t *testing.T) {
	r := newRig(t, 100)
	results, _ := r.order(api.Order{}, r.signed(1, 1))
	r.give(&wire.Receipt{Count: 1, Verdict: wire.Receipt_LOOKUPS_BUSY}, &wire.Receipt{First: 1, Count: 1, Verdict: wire.Receipt_DUPLICATE, Position: 7})
	wantReasons(t, results, api.LookupsBusy, api.OutOfOrder)
}

func TestAPackedForwardHoldsNothingThatIsForeseenToWait(t *testing.T) {
	r := newRig(t, 100)
	r.grant.Pack, r.grant.Level, r.PackBytes = true, uint32(record.Level4), 1
	r.Go = func(work func()) { work() }
	r.AreNew = func(heads []record.Head, isNew []bool) {
		for i, h := range heads {
			isNew[i] = h.ID != api.ID{2}
		}
	}
	r.give()
	r.order(api.Order{Sequence: uuid.UUID{1}}, r.signed(1))

	r.write(nil)
	r.write(nil)
	r.SubmitOrdered(api.Order{Sequence: uuid.UUID{2}, Offset: 1}, r.signed(1), make([]api.Result, 1), func() {})
	r.order(api.Order{Sequence: uuid.UUID{1}, Offset: 1}, r.signed(1))
	rows, rowsErr := record.OpenRows(r.sent[0].Forward.Records)
	packed, _, packedErr := record.OpenDraft(r.sent[1].Forward.Packed)
	if err := errors.Join(rowsErr, packedErr); err != nil {
		t.Fatal(err)
	}
	var ids []byte
	for _, h := range slices.Concat(rows.Heads, packed.Heads) {
		ids = append(ids, h.ID[0])
	}
	if rows.Count != 2 || !slices.Equal(ids, []byte{2, 4, 3, 5}) {
		t.Errorf("the writes went in the order %v, the first %d as rows", ids, rows.Count)
	}
}

func TestOnlyARequestThatGotOnIsToldToComeBackSoonForItsLookups(t *testing.T) {
	busy := api.Result{Outcome: api.Refused, Reason: api.LookupsBusy, RetryAfterMS: 100}
	gotOn, stuck := []api.Result{{Outcome: api.Committed}, busy}, []api.Result{busy, busy}
	shortenHint(gotOn)
	shortenHint(stuck)
	if gotOn[1].RetryAfterMS > 20 || stuck[0] != busy || stuck[1] != busy {
		t.Errorf("got %+v and %+v", gotOn, stuck)
	}
}

func TestAnOrderedRetryStaysOneChainIfPackingEndsDuringItsChecks(t *testing.T) {
	r := newRig(t, 100)
	r.grant.Pack, r.grant.Level, r.PackBytes = true, uint32(record.Level4), 1
	r.Go = func(work func()) { work() }
	r.give()
	r.order(api.Order{}, r.signed(1))

	r.AreNew = func(_ []record.Head, isNew []bool) {
		clear(isNew)
		r.advance(time.Second)
		r.SubmitOrdered(api.Order{}, r.signed(1), make([]api.Result, 1), func() {})
	}
	if _, chains := r.order(api.Order{}, r.signed(1, 1, 1)); len(chains) != 2 || chains[0].Count != 3 || chains[1].Count != 1 {
		t.Errorf("the leader was sent %v", chains)
	}
}

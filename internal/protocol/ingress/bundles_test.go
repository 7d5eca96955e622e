package ingress

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func (r *rig) bundle(count, size int) []api.Write {
	writes := r.genuine(count, size)
	r.signer.SignBundle(api.LogID{}, api.Seed{r.nextID}, writes)
	return writes
}

func wantAll(t *testing.T, results []api.Result, outcome api.Outcome, reason api.Reason) {
	t.Helper()
	for i := range results {
		want(t, &results[i], outcome, reason)
	}
}

// flush returns the Forwards with writes since its last call, and their records. Opening fails for part of a bundle.
func (r *rig) flush(t *testing.T) (forwards []*wire.Forward, batches []*record.Batch) {
	t.Helper()
	r.advance(maxLinger)
	r.advance(maxLinger)
	for _, m := range r.sent {
		if len(m.GetForward().GetRecords()) > 0 {
			batch, err := record.OpenRows(m.Forward.Records)
			if err != nil {
				t.Fatal(err)
			}
			forwards, batches = append(forwards, m.Forward), append(batches, batch)
		}
	}
	r.sent = nil
	return forwards, batches
}

func TestABundleIsForwardedAndAnswered(t *testing.T) {
	r := newRig(t, 100)
	writes := slices.Concat(r.genuine(1, 5), r.bundle(3, 7), r.bundle(1, 0))
	results := r.submit(Request{Writes: writes})
	_, batches := r.flush(t)
	records, _ := batches[0].Records()
	for i, signedAt := range []int{0, 1, 1, 1, 4} {
		got, first := records.At(batches[0].First+uint64(i)), &writes[signedAt]
		if got.ID != writes[i].ID || !bytes.Equal(got.Signature, first.Signature) || got.Bundle != (api.BundlePlace{Index: uint16(i - signedAt), Bundle: first.Bundle}) {
			t.Errorf("record %d is %+v", i, got)
		}
	}
	if status := r.Status(); status.Backlog != 5 || status.BacklogBytes != int64(batches[0].RecordBytes) {
		t.Errorf("%d bytes were sent, and the status is %+v", batches[0].RecordBytes, status)
	}
	r.give(&wire.Receipt{Count: 2, Position: 10}, &wire.Receipt{First: 2, Count: 3, Position: 12})
	for i, got := range results {
		if got != (api.Result{Outcome: api.Committed, Position: 10 + uint64(i), Bundles: true}) {
			t.Errorf("result %d is %+v", i, got)
		}
	}
}

func TestAnyFaultRulesOutAWholeBundleAndNothingElse(t *testing.T) {
	for name, c := range map[string]struct {
		spoil  func([]api.Write) []api.Write
		reason api.Reason
	}{
		"changed":       {func(w []api.Write) []api.Write { w[2].Payload = []byte("x"); return w }, api.BadSignature},
		"reordered":     {func(w []api.Write) []api.Write { w[1], w[2] = w[2], w[1]; return w }, api.BadSignature},
		"shortened":     {func(w []api.Write) []api.Write { w[0].Bundle.Count--; return w[:2] }, api.BadSignature},
		"another seed":  {func(w []api.Write) []api.Write { w[0].Bundle.Seed[3]++; return w }, api.BadSignature},
		"made a void":   {func(w []api.Write) []api.Write { w[1].Void = true; return w }, api.BadSignature},
		"cut":           {func(w []api.Write) []api.Write { return w[:2] }, api.Malformed},
		"no ID":         {func(w []api.Write) []api.Write { w[2].ID = api.ID{}; return w }, api.Malformed},
		"not parsed":    {func(w []api.Write) []api.Write { w[1] = api.Write{}; return w }, api.Malformed},
		"a paying void": {func(w []api.Write) []api.Write { w[1].Void, w[1].Payload = true, []byte("x"); return w }, api.Malformed},
		"too large":     {func(w []api.Write) []api.Write { w[1].Payload = make([]byte, api.MaxBundleBytes); return w }, api.TooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 100)
			spoiled := c.spoil(r.bundle(3, 0))
			results := r.submit(Request{Writes: slices.Concat(spoiled, r.bundle(2, 0))})
			wantAll(t, results[:len(spoiled)], api.Invalid, c.reason)
			wantAll(t, results[len(spoiled):], "", "")
		})
	}
}

func TestAGatewayIsToldThatItMayNotBundleOnlyOnCurrentKnowledge(t *testing.T) {
	r := newRig(t, 100)
	writes := []api.Write{{Gateway: "stall", ID: api.ID{1}}, {Gateway: "stall", ID: api.ID{2}}}
	r.signer.SignBundle(api.LogID{}, api.Seed{}, writes)
	wantAll(t, r.submit(Request{Writes: writes}), api.Refused, api.CatchingUp)
	r.Refresh = func() bool { return true }
	wantAll(t, r.submit(Request{Writes: writes}), api.Refused, api.Unbundle)

	single := r.writeSigned(func(w *api.Write) { w.Gateway = "stall" })
	r.advance(0)
	if r.give(&wire.Receipt{Count: 1, Position: 1}); single.Outcome != api.Committed || single.Bundles {
		t.Errorf("its single write got %+v", single)
	}
}

func TestABundleFitsTheCeilingWholeOrNotAtAll(t *testing.T) {
	r := newRig(t, 10)
	r.grant.TurnaroundMicros = turnaround.Microseconds()
	r.give()
	wantAll(t, r.submit(Request{Writes: r.bundle(11, 0)}), api.Refused, api.Unbundle)
	wantAll(t, r.submit(Request{Writes: r.genuine(3, 0)}), "", "")
	large := r.bundle(9, 0)
	wantAll(t, r.submit(Request{Writes: large}), api.Refused, api.OverCapacity)
	want(t, r.write(nil), api.Refused, api.OverCapacity) // room is kept for its retry
	r.advance(0)
	r.give(&wire.Receipt{Count: 3, Position: 1})
	wantAll(t, r.submit(Request{Writes: large}), "", "")
}

func TestNoRecordOfAResentBundleIsCalledRefused(t *testing.T) {
	r := newRig(t, 4)
	writes := r.bundle(3, 10)
	first := r.submit(Request{Writes: writes})
	r.passGenerations()
	r.passGenerations()
	wantAll(t, r.submit(Request{Writes: writes}), api.Unknown, api.TimedOut)
	wantAll(t, first, api.Unknown, api.TimedOut)

	r.grant.Ceiling.Writes = 0
	r.give()
	wantAll(t, r.submit(Request{Writes: writes}), api.Unknown, api.TimedOut)
	forgery := slices.Clone(writes)
	forgery[2].Payload = nil
	wantAll(t, r.submit(Request{Writes: forgery}), api.Refused, api.OverCapacity)
}

func TestTheLeadersVerdictsOnABundleMayComeInAnyOrder(t *testing.T) {
	r := newRig(t, 3)
	writes := r.bundle(3, 10)
	results := r.submit(Request{Writes: writes})
	r.advance(0)
	r.give(&wire.Receipt{First: 2, Count: 1, Verdict: wire.Receipt_UNBUNDLE})
	r.give(&wire.Receipt{Count: 1, Verdict: wire.Receipt_UNBUNDLE}, &wire.Receipt{First: 1, Count: 1, Verdict: wire.Receipt_DUPLICATE, Position: 7})
	wantReasons(t, results, api.Unbundle, "", api.Unbundle)
	if status := r.Status(); !results[1].Duplicate || results[0].RetryAfterMS != 0 || status.Backlog != 0 || status.BacklogBytes != 0 {
		t.Errorf("got %+v, and the status %+v", results, status)
	}
	r.grant.Ceiling.Writes = 0
	r.give()
	wantAll(t, r.submit(Request{Writes: writes}), api.Refused, api.OverCapacity) // that attempt is over
}

func TestAnUnbundleThatWouldHideAnotherCopyBecomesUnknownWithAHint(t *testing.T) {
	r := newRig(t, 10)
	writes := r.bundle(2, 10)
	r.submit(Request{Writes: writes})
	second := r.submit(Request{Writes: writes})
	r.advance(0)
	r.give(&wire.Receipt{First: 2, Count: 2, Verdict: wire.Receipt_UNBUNDLE})
	if wantAll(t, second, api.Unknown, api.TimedOut); second[1].RetryAfterMS == 0 {
		t.Errorf("got %+v", second[1])
	}
}

func TestManyBundledWritesQueueOnceForTheCores(t *testing.T) {
	r := newRig(t, 1000)
	var turns []int
	r.AwaitTurn = func(writes int) { turns = append(turns, writes) }
	wantAll(t, r.submit(Request{Writes: slices.Concat(r.bundle(100, 0), r.bundle(100, 0))}), "", "")
	r.CheckWait = func(writes int) time.Duration { return time.Duration(writes) * time.Millisecond }
	wantAll(t, r.submit(Request{Writes: r.bundle(200, 0)}), api.Refused, api.OverCapacity)
	if wantAll(t, r.submit(Request{Writes: r.bundle(2, 0)}), "", ""); !slices.Equal(turns, []int{200, 1}) {
		t.Errorf("the turns were for %v writes", turns)
	}
}

func TestBundlesThatAreNewOnlyInPartAreHeldToAShare(t *testing.T) {
	r := inRush(t)
	writes := r.bundle(4, 166)
	r.logged = append(r.logged, writes[3].ID)
	for range 100 {
		first := r.session.next
		r.submit(Request{Writes: writes})
		if r.advance(time.Millisecond); r.session.next > first {
			r.give(&wire.Receipt{First: first + 3, Count: 1, Verdict: wire.Receipt_DUPLICATE, Position: 1}, &wire.Receipt{First: first, Count: 3, Verdict: wire.Receipt_UNBUNDLE})
		}
	}
	if r.session.next > 20 {
		t.Errorf("in 0.1 s, %d writes were forwarded", r.session.next)
	}
}

func TestAReplayedBundleLeavesItsGatewayItsShare(t *testing.T) {
	r := inRush(t)
	old := r.bundle(50, 166)
	for _, w := range old {
		r.logged = append(r.logged, w.ID)
	}
	r.submit(Request{Writes: old})
	r.advance(0)
	r.give(&wire.Receipt{Count: 50, Verdict: wire.Receipt_DUPLICATE, Position: 1})
	wantAll(t, r.submit(Request{Writes: old}), api.Refused, api.OverShare)
	wantAll(t, r.submit(Request{Writes: r.bundle(3, 166)}), "", "")
}

func TestNoForwardChainOrPrefixEndsInsideABundle(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 2))
	for range 100 {
		r := newRig(t, 100+random.Int64N(900))
		var writes []api.Write
		ends := map[uint64]bool{0: true}
		for range 20 {
			if count, size := 1+random.IntN(60), random.IntN(3000); random.IntN(3) > 0 {
				writes = append(writes, r.bundle(count, size)...)
			} else {
				writes = append(writes, r.genuine(1, size)...)
			}
			ends[uint64(len(writes))] = true
		}
		r.submit(Request{Writes: r.genuine(1+random.IntN(50), 100)})
		results := r.submit(Request{Writes: writes, Order: &api.Order{}})
		forwards, _ := r.flush(t)
		var chained uint64
		for _, f := range forwards {
			for _, chain := range f.Chains {
				if chain.Offset != chained || !ends[chained+uint64(chain.Count)] {
					t.Fatalf("after %d writes comes the chain %v", chained, chain)
				}
				chained += uint64(chain.Count)
			}
		}
		if chained == 0 || slices.ContainsFunc(results[chained:], func(r api.Result) bool { return r.Outcome != api.Refused }) {
			t.Fatalf("%d writes were chained, and the rest got %+v", chained, results[chained:])
		}
		wantAll(t, results[:chained], "", "")
	}
}

// Charged by the record, a large bundle's debt would be forgiven, and bundles of 256 would get 25 times their share.
func TestAGatewayGetsItsShareHoweverItBundles(t *testing.T) {
	const seconds, share = 300, 8
	for _, chargedByLog := range []bool{true, false} {
		for _, count := range []int{1, 3, 16, 256} {
			r := inRush(t)
			writes := r.bundle(count, 166) // of 250 bytes each
			for end := r.now.Add(seconds * time.Second); r.now.Before(end); r.advance(45 * time.Millisecond) {
				first := r.session.next
				r.submit(Request{Writes: writes})
				_, batches := r.flush(t)
				for _, batch := range batches {
					if batch.First = first + 1; chargedByLog {
						r.Committed(r.now, batch)
					}
				}
				r.behind = !chargedByLog
				r.give(&wire.Receipt{First: first, Count: uint32(r.session.next - first), Position: first + 1})
			}
			if got := int(r.session.next); got < seconds*share*9/10 || got > seconds*share*11/10+count {
				t.Errorf("with bundles of %d, and the log's charges %v, %d writes committed, where the share is %d", count, chargedByLog, got, seconds*share)
			}
		}
	}
}

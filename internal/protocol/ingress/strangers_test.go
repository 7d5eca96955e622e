package ingress

import (
	"fmt"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// genuine returns writes with new IDs.
func (r *rig) genuine(count, size int) (writes []api.Write) {
	r.nextID++
	for i := range count {
		w := api.Write{Gateway: "shop", ID: api.ID{r.nextID, byte(i >> 8), byte(i), 6: 0x80, 8: 0x80}, Payload: make([]byte, size)}
		signature := r.signer.Sign(w.AppendSigned(nil, api.LogID{}))
		w.Signature = signature[:]
		writes = append(writes, w)
	}
	return writes
}

func (r *rig) forged(count, size int) []api.Write {
	writes := r.genuine(count, size)
	for _, w := range writes {
		w.Signature[0]++
	}
	return writes
}

func (r *rig) submit(request Request) []api.Result {
	if request.Results = make([]api.Result, len(request.Writes)); request.Done == nil {
		request.Done = func() {}
	}
	r.SubmitRequest(request, nil)
	return request.Results
}

// inRush allows each gateway eight usual writes a second.
func inRush(t *testing.T) *rig {
	r := newRig(t, 10_000)
	r.grant.FairRate, r.grant.TurnaroundMicros = 2000, 100_000
	r.give()
	return r
}

func TestAnotherSendersForgeriesGetNoWriteRefused(t *testing.T) {
	for _, count := range []int{1, 2} { // the second is refused itself
		r := inRush(t)
		var starts StartBits
		starts.Set(count)
		// The next sender's first write is no candidate.
		writes := slices.Concat(r.forged(count, 30_000), []api.Write{{}}, r.genuine(1, 100))
		want(t, &r.submit(Request{Writes: writes, Starts: Starts(starts[:])})[count+1], "", "")
	}
}

func TestOnlyItsOwnNewWritesPutAGatewayInTheStatus(t *testing.T) {
	for kind, want := range map[string]string{"genuine": "[{shop 500}]", "forged": "[]", "replayed": "[]"} {
		r := newRig(t, 0)
		writes := r.genuine(1, 10)
		switch kind {
		case "forged":
			writes = r.forged(1, 10)
		case "replayed":
			r.logged = []api.ID{writes[0].ID}
		}
		r.submit(Request{Writes: slices.Repeat(writes, 1000)})
		if r.advance(refusedPeriod); fmt.Sprint(r.Status().MostRefused) != want {
			t.Errorf("after %s writes, the status lists %v", kind, r.Status().MostRefused)
		}
	}
}

func TestRefusalsOfAnyNumberTakeFewSamples(t *testing.T) {
	for _, gateways := range []uint32{1, 500, 35_000} {
		var m mostRefused
		samples := 0
		for i := range uint32(2_000_000) {
			samples += int(min(m.note(1+i%gateways, 1), 1))
		}
		if samples == 0 || samples > 1000 {
			t.Errorf("%d gateways gave %d samples", gateways, samples)
		}
	}
}

func TestADoubtedRequestIsCheckedOnlyUntilItProvesForged(t *testing.T) {
	r := newRig(t, 10_000)
	results := r.submit(Request{Writes: slices.Concat(make([]api.Write, 100), r.forged(1000, 1)), Doubted: true})
	if got := r.Status().Failed[api.BadSignature]; got != mostForgeries {
		t.Errorf("%d forgeries were checked", got)
	}
	want(t, &results[len(results)-1], api.Refused, api.OverCapacity)
	if r.submit(Request{Writes: slices.Concat(r.forged(3, 1), r.genuine(1000, 1)), Doubted: true}); r.Status().Accepted != 1000 {
		t.Errorf("behind a few bad signatures, %d writes were accepted", r.Status().Accepted)
	}
}

func TestKnownWritesDoNotWaitWhileAnotherGatewayIsLookedFor(t *testing.T) {
	r, got := newRig(t, 100), ""
	r.Refresh = func() bool {
		r.advance(0)
		r.give(&wire.Receipt{Count: 1, Position: 7})
		got += "current"
		return true
	}
	writes := slices.Concat(r.genuine(2, 1), r.forged(1, 1))
	writes[0].Gateway = "stranger"
	results := r.submit(Request{
		Writes: writes, OnPart: func(known []int32) { got += fmt.Sprint(known) }, OnWait: func() { got += "wait" }, Done: func() { got += " done" },
	})
	if got != "[2]wait[1]current done" || results[0].Reason != api.UnknownGateway || results[1].Position != 7 || results[2].Reason != api.BadSignature {
		t.Errorf("the calls were %s, and the results %+v", got, results)
	}
}

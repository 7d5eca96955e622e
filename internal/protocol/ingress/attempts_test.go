package ingress

import (
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func (r *rig) submitOne(w api.Write) *api.Result {
	return &r.submit(Request{Writes: []api.Write{w}})[0]
}

func (r *rig) passGenerations() {
	for range 3 {
		r.advance(generationTime)
	}
}

func TestARepeatOfAWriteInDoubtIsNotCalledRefused(t *testing.T) {
	r := newRig(t, 10)
	w := r.genuine(1, 10)[0]
	r.submitOne(w)
	r.advance(0)
	r.grant.Number++ // a grant is lost
	r.give()
	r.passGenerations()
	want(t, r.submitOne(w), api.Unknown, api.TimedOut)
	want(t, r.write(nil), api.Refused, api.NoLeader)

	for _, forge := range []func(*api.Write){
		func(w *api.Write) { w.Signature[api.SignatureBytes-1]++ }, func(w *api.Write) { w.Payload = nil }, func(w *api.Write) { w.ID[0]++ },
	} {
		forgery := w
		forgery.Signature = slices.Clone(w.Signature)
		forge(&forgery)
		want(t, r.submitOne(forgery), api.Refused, api.NoLeader)
	}

	r.grant.Session, r.grant.Number, r.grant.Ceiling.Writes = r.opening.id, 0, 0
	r.give()
	r.passGenerations()
	want(t, r.submitOne(w), api.Refused, api.OverCapacity)
}

func TestARepeatIsNotCalledRefusedUntilItsFirstAnswerHasHadTimeToArrive(t *testing.T) {
	r := newRig(t, 1)
	w := r.genuine(1, 10)[0]
	r.submitOne(w)
	r.passGenerations()
	if got := r.submitOne(w); got.Outcome != api.Unknown || got.RetryAfterMS == 0 {
		t.Errorf("while the first attempt was in flight, the second got %+v", got)
	}
	r.grant.Ceiling.Writes = 0
	r.give(&wire.Receipt{Count: 1, Position: 1})
	r.advance(generationTime)
	want(t, r.submitOne(w), api.Unknown, api.TimedOut)
	r.passGenerations()
	want(t, r.submitOne(w), api.Refused, api.OverCapacity)
}

func TestOnlyTheLastCopyThatTheLeaderTurnsDownIsCalledRefused(t *testing.T) {
	r := newRig(t, 2)
	w := r.genuine(1, 10)[0]
	first, second := r.submitOne(w), r.submitOne(w)
	r.advance(0)
	r.give(&wire.Receipt{First: 1, Count: 1, Verdict: wire.Receipt_NO_ROOM})
	want(t, second, api.Unknown, api.TimedOut)
	r.grant.Ceiling.Writes = 0
	r.give(&wire.Receipt{Count: 1, Verdict: wire.Receipt_NO_ROOM})
	want(t, first, api.Refused, api.OverCapacity)
	want(t, r.submitOne(w), api.Refused, api.OverCapacity)
}

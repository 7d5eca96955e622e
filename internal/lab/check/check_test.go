package check

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
)

// oneGateway is named "g", and keeps the sequence number at the start of its IDs.
type oneGateway struct{}

func (oneGateway) Name(uint32) string { return "g" }

func (oneGateway) Key(gateway string, id *api.ID) (Key, bool) {
	return Key{Seq: binary.BigEndian.Uint32(id[:])}, gateway == "g"
}

// world is a checker, and a script of what gateways and one reader saw.
type world struct {
	violations Violations
	ledger     *Ledger
	log        *Log
	reader     *Reader
}

func newWorld() *world {
	w := &world{}
	w.ledger = NewLedger(1, oneGateway{}, &w.violations)
	w.log = NewLog(w.ledger, 1, false)
	w.reader = w.log.Reader("reader", 1)
	return w
}

func record(seq uint32, position uint64) *api.Record {
	r := &api.Record{Position: position, Gateway: "g", Payload: []byte("payload"), Signature: []byte("signature")}
	binary.BigEndian.PutUint32(r.ID[:], seq)
	return r
}

func (w *world) send(seq uint32) *Attempt { return w.sendAs(Honest, seq, 0) }

func (w *world) sendAs(purpose Purpose, seq uint32, position uint64) *Attempt {
	r := record(seq, 0)
	a := &Attempt{Key: Key{Seq: seq}, Purpose: purpose, Position: position, Digest: Digest(r.Gateway, &r.ID, r.Payload, r.Signature)}
	w.ledger.Sending(a)
	return a
}

func retried(a *Attempt) *Attempt {
	a.Retry = true
	return a
}

func (w *world) answer(a *Attempt, result api.Result) { w.ledger.Answered(a, &result) }
func (w *world) read(seq uint32, position uint64)     { w.reader.Visit(record(seq, position)) }

// commit is a write that goes well, at the position after its number.
func (w *world) commit(seq uint32) {
	w.answer(w.send(seq), at(uint64(seq)+1))
	w.read(seq, uint64(seq)+1)
}

func (w *world) kinds() (kinds []Kind) {
	w.log.Finish()
	for _, line := range w.violations.List() {
		kind, _, _ := strings.Cut(line, ":")
		kinds = append(kinds, Kind(kind))
	}
	slices.Sort(kinds)
	return slices.Compact(kinds)
}

func at(position uint64) api.Result { return api.Result{Outcome: api.Committed, Position: position} }

func again(position uint64) api.Result {
	return api.Result{Outcome: api.Committed, Position: position, Duplicate: true}
}

func tooOld(through uint64) api.Result {
	return api.Result{Outcome: api.Invalid, Reason: api.TooOld, Position: through}
}

var (
	refused = api.Result{Outcome: api.Refused}
	unknown = api.Result{Outcome: api.Unknown}
)

func TestHistories(t *testing.T) {
	changed := record(0, 1)
	changed.Signature = []byte("another")
	cases := []struct {
		name string
		play func(w *world)
		want []Kind
	}{
		{"acknowledged, then read", func(w *world) { w.commit(0) }, nil},
		{"read, then acknowledged", func(w *world) { a := w.send(0); w.read(0, 1); w.answer(a, at(1)) }, nil},
		{"in doubt and absent", func(w *world) { w.answer(w.send(0), unknown) }, nil},
		{"in doubt, refused, and there after all", func(w *world) {
			w.answer(w.send(0), unknown)
			w.answer(retried(w.send(0)), refused)
			w.read(0, 1)
			w.answer(retried(w.send(0)), again(1))
		}, nil},
		{"trimmed before it was read", func(w *world) { w.answer(w.send(0), at(1)); w.reader.Trimmed(2); w.commit(1) }, nil},
		{"right answers to a resend and a conflict", func(w *world) {
			w.commit(0)
			w.answer(w.sendAs(Resend, 0, 1), again(1))
			w.answer(w.sendAs(Conflict, 0, 1), api.Result{Outcome: api.Invalid, Reason: api.Conflict, Position: 1})
		}, nil},

		{"too old behind the trim point", func(w *world) {
			w.commit(0)
			w.answer(w.sendAs(Resend, 0, 1), tooOld(1))
			w.answer(w.send(1), unknown)
			w.answer(retried(w.send(1)), tooOld(1))
			w.ledger.Retained(2)
		}, nil},

		{"too old while it is kept", func(w *world) { w.commit(0); w.answer(w.sendAs(Resend, 0, 1), tooOld(1)); w.ledger.Retained(1) }, []Kind{BadTooOld}},
		{"too old for its own position", func(w *world) { w.commit(0); w.answer(w.sendAs(Resend, 0, 1), tooOld(0)) }, []Kind{BadTooOld}},
		{"too old, and then committed", func(w *world) {
			w.answer(w.send(0), unknown)
			w.answer(retried(w.send(0)), tooOld(0))
			w.read(0, 1)
		}, []Kind{BadTooOld}},
		{"the newest is too old", func(w *world) { w.answer(w.send(0), tooOld(0)) }, []Kind{BadTooOld}},
		{"in doubt, dropped, and there twice", func(w *world) {
			a := w.send(0)
			a.Last = true
			w.answer(a, unknown)
			w.read(0, 1)
			w.read(0, 2)
		}, []Kind{Duplicate}},
		{"in doubt, and there twice", func(w *world) { w.answer(w.send(0), unknown); w.read(0, 1); w.read(0, 2) }, []Kind{Duplicate}},
		{"in doubt, and committed again by its retry", func(w *world) {
			w.answer(w.send(0), unknown)
			w.read(0, 1)
			w.answer(retried(w.send(0)), at(2))
			w.read(0, 2)
		}, []Kind{Duplicate}},
		{"two at one position", func(w *world) { w.answer(w.send(1), at(1)); w.commit(0) }, []Kind{LostWrite}},
		{"at a position that is already paired", func(w *world) { w.commit(0); w.answer(w.send(1), at(1)) }, []Kind{LostWrite}},
		{"in order", func(w *world) { w.ledger.KeepsOrder(0); w.commit(0); w.commit(1) }, nil},
		{"rightly acknowledged in the wrong order", func(w *world) {
			w.ledger.KeepsOrder(0)
			w.answer(w.send(0), at(2))
			w.answer(w.send(1), at(1))
			w.read(1, 1)
			w.read(0, 2)
		}, []Kind{BrokenOrder}},
		{"lost", func(w *world) { w.answer(w.send(0), at(1)) }, []Kind{LostWrite}},
		{"twice", func(w *world) { w.commit(0); w.read(0, 2) }, []Kind{Duplicate}},
		{"gap", func(w *world) { w.commit(0); w.commit(2) }, []Kind{Gap}},
		{"a position again", func(w *world) { w.commit(0); w.read(0, 1) }, []Kind{OutOfOrder}},
		{"swapped", func(w *world) {
			w.answer(w.send(0), at(1))
			w.answer(w.send(1), at(2))
			w.read(1, 1)
			w.read(0, 2)
		}, []Kind{WrongPosition}},
		{"moved before a late retry", func(w *world) {
			w.answer(w.send(0), unknown)
			w.read(0, 1)
			w.answer(retried(w.send(0)), again(2))
		}, []Kind{WrongPosition}},
		{"changed", func(w *world) { w.answer(w.send(0), at(1)); w.reader.Visit(changed) }, []Kind{ChangedBytes}},
		{"changed while in doubt", func(w *world) { w.answer(w.send(0), unknown); w.reader.Visit(changed) }, []Kind{ChangedBytes}},
		{"refused, then read", func(w *world) { w.answer(w.send(0), refused); w.read(0, 1) }, []Kind{CommittedRefusal}},
		{"read, then refused", func(w *world) { a := w.send(0); w.read(0, 1); w.answer(a, refused) }, []Kind{CommittedRefusal}},
		{"refused, then a duplicate", func(w *world) {
			w.answer(w.send(0), refused)
			w.answer(retried(w.send(0)), again(1))
			w.read(0, 1)
		}, []Kind{CommittedRefusal}},
		{"forged", func(w *world) { w.answer(w.sendAs(Forged, 0, 0), at(1)); w.read(0, 1) }, []Kind{CommittedForgery, CommittedRefusal}},
		{"never sent", func(w *world) { w.read(0, 1) }, []Kind{NeverSent}},
		{"a stranger's", func(w *world) { w.reader.Visit(&api.Record{Position: 1, Gateway: "h"}) }, []Kind{NeverSent}},
		{"valid but rejected", func(w *world) { w.answer(w.send(0), api.Result{Outcome: api.Invalid}) }, []Kind{WronglyInvalid}},
		{"resend not called a duplicate", func(w *world) { w.commit(0); w.answer(w.sendAs(Resend, 0, 1), at(1)) }, []Kind{BadResend}},
		{"resend moved", func(w *world) { w.commit(0); w.answer(w.sendAs(Resend, 0, 1), again(2)) }, []Kind{BadResend}},
		{"conflict called a duplicate", func(w *world) { w.commit(0); w.answer(w.sendAs(Conflict, 0, 1), again(1)) }, []Kind{BadConflict}},
		{"read back changed", func(w *world) { w.ledger.ReadBack(w.sendAs(Honest, 0, 1), changed) }, []Kind{BadReadBack}},
		{"a second reader sees another order", func(w *world) {
			w.commit(0)
			w.commit(1)
			other := w.log.Reader("other", 1)
			other.Visit(record(1, 1))
			other.Visit(record(0, 2))
			other.Flush()
		}, []Kind{ReadersDisagree}},
	}
	for _, c := range cases {
		w := newWorld()
		c.play(w)
		if got := w.kinds(); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %v", c.name, w.violations.List(), c.want)
		}
	}
}

func TestAFloodOfViolationsIsSummedUp(t *testing.T) {
	var v Violations
	for range 1000 {
		v.Add(Gap, "here")
	}
	if list := v.List(); len(list) != examplesKept+1 || list[examplesKept] != "gap: and 995 more" {
		t.Errorf("got %q", list)
	}
}

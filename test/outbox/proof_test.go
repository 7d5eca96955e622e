//go:build extras && linux

package outbox

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

// TestTheCheckCanFail spoils a clean record of two transfers, a and b, in each way that the check must see.
func TestTheCheckCanFail(t *testing.T) {
	var clock time.Time
	hear := func(t *transfer, method string, status int, state outbox.State, position uint64) {
		clock = clock.Add(time.Hour)
		t.answers = append(t.answers, answer{
			Transfer: outbox.Transfer{State: state, AcceptedAt: clock, Position: position, Epoch: 1}, method: method, status: status, began: clock, ended: clock.Add(time.Second),
		})
	}
	type log = []entry
	inA, inB := entry{"a", api.ID{}, true, false}, entry{"b", api.ID{}, true, false}
	for want, spoil := range map[string]func(r *record, b *transfer){
		"":                          func(*record, *transfer) {},
		"hung":                      func(r *record, _ *transfer) { r.hangs = []string{"GET"} },
		"garbled":                   func(r *record, _ *transfer) { r.logs[1] = log{inA, inB, {}} },
		"doubled":                   func(r *record, _ *transfer) { r.logs[1] = log{inA, inB, inA} },
		"out of order":              func(r *record, _ *transfer) { r.logs[1] = log{inB, inA} },
		"not at its position":       func(_ *record, b *transfer) { hear(b, http.MethodGet, 200, outbox.Committed, 1) },
		"given up without cause":    func(_ *record, b *transfer) { hear(b, http.MethodGet, 200, outbox.Lost, 0) },
		"silently forgotten":        func(_ *record, b *transfer) { hear(b, http.MethodGet, 404, "", 0) },
		"not at its position: b":    func(_ *record, b *transfer) { hear(b, http.MethodDelete, 200, outbox.Cancelled, 2) },
		"cancelled unasked":         func(_ *record, b *transfer) { hear(b, http.MethodGet, 200, outbox.Cancelled, 3) },
		"in the log though":         func(_ *record, b *transfer) { hear(b, http.MethodDelete, 200, outbox.Cancelled, 3) },
		"revived":                   func(_ *record, b *transfer) { b.answers[0].State, b.answers[0].Position = outbox.Cancelled, 3 },
		"given up without cause: b": func(_ *record, b *transfer) { b.answers[0].State = outbox.TooOld },
		"unexpected answer":         func(_ *record, b *transfer) { b.answers[0].Reason = api.Conflict },
		"misreported":               func(r *record, _ *transfer) { r.epoch, r.logs[2] = 2, log{inA} },
		"lost":                      func(r *record, b *transfer) { r.logs[1], b.answers = log{inA}, b.answers[:1] },
	} {
		a, b := &transfer{reference: "a"}, &transfer{reference: "b"}
		hear(a, http.MethodPut, 200, outbox.Committed, 1)
		hear(b, http.MethodPut, 202, outbox.Waiting, 0)
		hear(b, http.MethodGet, 200, outbox.Committed, 2)
		r := record{ordered: true, transfers: []*transfer{a, b}, epoch: 1, logs: map[uint64]log{1: {inA, inB, {intact: true, void: true}}}}
		spoil(&r, b)
		if found := r.violations(); (len(found) == 0) != (want == "") || want != "" && !strings.HasPrefix(found[0], want) {
			t.Errorf("want %q, but the check finds %v", want, found)
		}
	}
}

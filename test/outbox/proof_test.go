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
			Transfer: outbox.Transfer{State: state, Position: position, Epoch: 1}, method: method, status: status, began: clock, ended: clock.Add(time.Second),
		})
	}
	type log = []entry
	inA, inB := entry{"a", api.ID{}, true}, entry{"b", api.ID{}, true}
	for want, spoil := range map[string]func(r *record, b *transfer){
		"":                       func(*record, *transfer) {},
		"hung":                   func(r *record, _ *transfer) { r.hangs = []string{"GET"} },
		"garbled":                func(r *record, _ *transfer) { r.logs[1] = log{inA, inB, {}} },
		"doubled":                func(r *record, _ *transfer) { r.logs[1] = log{inA, inB, inA} },
		"out of order":           func(r *record, _ *transfer) { r.logs[1] = log{inB, inA} },
		"not at its position":    func(_ *record, b *transfer) { hear(b, http.MethodGet, 200, outbox.Committed, 1) },
		"given up without cause": func(_ *record, b *transfer) { hear(b, http.MethodGet, 200, outbox.Lost, 0) },
		"silently forgotten":     func(_ *record, b *transfer) { hear(b, http.MethodGet, 404, "", 0) },
		"cancelled unasked":      func(_ *record, b *transfer) { hear(b, http.MethodGet, 200, outbox.Cancelled, 0) },
		"in the log though":      func(_ *record, b *transfer) { hear(b, http.MethodDelete, 200, outbox.Cancelled, 0) },
		"revived":                func(_ *record, b *transfer) { b.answers[0].State = outbox.Cancelled },
		"revived: b, which the log has at 0": func(r *record, b *transfer) {
			r.logs[1], r.mayAge = log{inA}, b.answers[0].began
			b.answers[0].State, b.answers[1].State = outbox.TooOld, outbox.Waiting
		},
		"unexpected answer": func(_ *record, b *transfer) { b.answers[0].Reason = api.Conflict },
		"misreported":       func(r *record, _ *transfer) { r.epoch, r.logs[2] = 2, log{inA} },
		"lost":              func(r *record, b *transfer) { r.logs[1], b.answers = log{inA}, b.answers[:1] },
	} {
		a, b := &transfer{reference: "a"}, &transfer{reference: "b"}
		hear(a, http.MethodPut, 200, outbox.Committed, 1)
		hear(b, http.MethodPut, 202, outbox.Waiting, 0)
		hear(b, http.MethodGet, 200, outbox.Committed, 2)
		r := record{ordered: true, transfers: []*transfer{a, b}, epoch: 1, logs: map[uint64]log{1: {inA, inB}}}
		spoil(&r, b)
		if found := r.violations(); (len(found) == 0) != (want == "") || want != "" && !strings.HasPrefix(found[0], want) {
			t.Errorf("want %q, but the check finds %v", want, found)
		}
	}
}

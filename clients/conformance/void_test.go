//go:build extras

package conformance

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func derivedIDs(f *fixture) {
	order := entry{Reference: "commande-é/1001", Created: time.Date(2026, 1, 31, 12, 0, 0, 123_999_000, time.FixedZone("", 3600)), Payload: []byte("pay")}
	want, err := api.DeriveID(order.Reference, order.Created)
	must(f.T, err)
	first, repeat := f.open(request{}).write(order)[0], f.open(request{}).write(order)[0]
	if first.ID != want || repeat.ID != want || !repeat.Result.Duplicate {
		f.Fatalf("two clients wrote %+v and %+v, want the ID %s", first, repeat, want)
	}
	order.Created = order.Created.Add(time.Millisecond)
	f.wantLog(append(f.open(request{}).write(order), first))
}

// wantHolder checks that an entry has lost its ID to the holder.
func (f *fixture) wantHolder(loser, holder entry) {
	f.Helper()
	f.wantResult(loser, api.Invalid, api.Conflict)
	if loser.Result.Position != holder.Result.Position || loser.Epoch != holder.Epoch || loser.Voided != holder.Voided || loser.InDoubt {
		f.Fatalf("got %+v, where the log holds %+v", loser, holder)
	}
}

func voids(f *fixture, way request) {
	s := f.open(way)
	var held []entry
	for _, op := range []op{opWrite, opWriteOrdered} {
		paid, empty, void := entry{Payload: []byte("pay")}, entry{Payload: []byte{}}, entry{ID: client.NewID(), Void: true}
		written := s.want(none, request{Op: op, Entries: []entry{paid, void, empty}}).Entries
		if paid, empty = written[0], written[2]; paid.Voided || !written[1].Voided || empty.Voided {
			f.Fatalf("%s gave %+v", op, written)
		}
		lose := func(e entry) entry { return s.want(uncommitted, request{Op: op, Entries: []entry{e}}).Entries[0] }
		for _, holder := range []entry{paid, empty} {
			f.wantHolder(lose(entry{ID: holder.ID, Payload: holder.Payload, Void: true}), holder)
			f.wantHolder(lose(entry{ID: void.ID, Payload: holder.Payload}), written[1])
		}
		if again := s.want(none, request{Op: op, Entries: []entry{void}}).Entries[0]; !again.Result.Duplicate || !again.Voided {
			f.Fatalf("the repeat of a void gave %+v", again)
		}
		held = append(held, written...)
	}
	f.wantLog(held)
	f.wantRecords(s.want(none, request{Op: opTail, Limit: len(held)}).Records, held)
	for _, e := range held {
		for _, op := range []op{opLookup, opLookupOwn} {
			if found := s.want(none, request{Op: op, ID: e.ID}).Records[0]; found.Void != e.Voided {
				f.Fatalf("%s found %+v for %+v", op, found, e)
			}
		}
	}
}

// answerAll gives every write of a request one result, in a validator's place.
func answerAll(w http.ResponseWriter, batch api.Batch, result api.Result) bool {
	w.Header().Set(api.HeaderEpoch, "1")
	return json.NewEncoder(w).Encode(api.BatchResult{Results: slices.Repeat([]api.Result{result}, len(batch.Writes))}) == nil
}

func voidStopsAHiddenCopy(f *fixture) {
	s := f.open(request{Endpoints: []string{f.meddler(0, func(w http.ResponseWriter, batch api.Batch) bool {
		return !batch.Writes[0].Void && answerAll(w, batch, api.Result{Outcome: api.Refused, Reason: api.OverCapacity})
	})}})
	refused := s.want(uncommitted, request{Op: opTryWrite, Entries: transfers(2)}).Entries
	early, late := refused[0], refused[1]

	hidden := f.open(request{}) // which signs the very bytes that the proxy saw
	held := hidden.write(early)
	given := s.want(uncommitted, request{Op: opWrite, Entries: []entry{{ID: early.ID, Void: true}, {ID: late.ID, Void: true}}}).Entries
	f.wantHolder(given[0], held[0])
	f.wantHolder(hidden.want(uncommitted, request{Op: opWrite, Entries: []entry{late}}).Entries[0], given[1])
	f.wantLog(append(held, given[1]))
}

func voidWaitsForAnUpgrade(f *fixture) {
	var upgraded atomic.Bool
	s := f.open(request{Endpoints: []string{f.meddler(0, func(w http.ResponseWriter, batch api.Batch) bool {
		return batch.Writes[0].Void && !upgraded.Load() && answerAll(w, batch, api.Result{Outcome: api.Refused, Reason: api.UpgradeNeeded, RetryAfterMS: 1000})
	})}})
	void := entry{ID: client.NewID(), Void: true}
	f.wantResult(s.want(uncommitted, request{Op: opTryWrite, Entries: []entry{void}}).Entries[0], api.Unknown, api.UpgradeNeeded)
	paid := s.want(none, request{Op: opTryWrite, Entries: transfers(1)}).Entries
	upgraded.Store(true)
	f.wantLog(append(paid, s.write(void)...))
}

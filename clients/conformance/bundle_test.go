//go:build extras

package conformance

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func (f *fixture) allowBundles(allowed bool) {
	f.command(api.Command{SetBundles: &api.SetBundles{Name: gatewayName, Allowed: allowed}})
}

// bundling returns a client that has learned that it may bundle, and the write from which it has.
func (f *fixture) bundling(way request) (session, []entry) {
	f.allowBundles(true)
	s := f.open(way)
	return s, s.write(transfers(1)...)
}

func bundled(records []api.Record) (count int) {
	for _, r := range records {
		if r.Bundle.Count > 0 {
			count++
		}
	}
	return count
}

func withIDs(entries []entry) []entry {
	for i := range entries {
		entries[i].ID = client.NewID()
	}
	return entries
}

func bundlesByItself(f *fixture) {
	s := f.open(request{})
	held := slices.Concat(s.write(transfers(50)...), s.write(transfers(50)...))
	if n := bundled(f.wantLog(held)); n > 0 {
		f.Fatalf("%d records were bundled before that was allowed", n)
	}
	f.allowBundles(true)
	held = append(held, s.write(transfers(1)...)...)
	for _, op := range []op{opWrite, opTryWrite, opWriteOrdered, opTryWriteOrdered} {
		entries := append(transfers(40), entry{Payload: []byte{}}, entry{ID: client.NewID(), Void: true}, entry{ID: client.NewID(), Void: true})
		held = append(held, s.want(none, request{Op: op, Entries: entries}).Entries...)
		for _, r := range f.wantLog(held)[len(held)-len(entries):] {
			if r.Void && r.Bundle.Count != 2 || !r.Void && r.Bundle.Count != 41 {
				f.Fatalf("%s made %+v", op, r)
			}
		}
	}
	large := transfers(7)
	for i := range large {
		large[i].Payload = bytes.Repeat([]byte{byte(i)}, []int{100 << 10, api.MaxPayloadBytes}[i/6])
	}
	heavy, first := f.bundling(request{}) // a busy cluster may refuse these, and a client that it has paced holds a try back
	held = slices.Concat(held, first, heavy.write(large...))
	f.allowBundles(false)
	before := len(held)
	held = append(held, s.want(none, request{Op: opTryWriteOrdered, Entries: transfers(40)}).Entries...)
	if n := bundled(f.wantLog(held)[before:]); n > 0 {
		f.Fatalf("%d records were bundled after that was stopped", n)
	}
}

func repeatsAmongNewWrites(f *fixture) {
	var held []entry
	for _, op := range []op{opWrite, opTryWrite, opWriteOrdered, opTryWriteOrdered} {
		s, first := f.bundling(request{})
		entries := withIDs(transfers(30))
		early := f.open(request{}).write(entries[3], entries[20])
		written := s.want(none, request{Op: op, Entries: entries}).Entries
		if written[3].Result.Position != early[0].Result.Position || written[20].Result.Position != early[1].Result.Position {
			f.Fatalf("%s gave %+v and %+v for the repeats of %+v", op, written[3], written[20], early)
		}
		held = slices.Concat(held, first, written)
		fresh := slices.Concat(written[:3], written[4:20], written[21:])
		inOrder := slices.IsSortedFunc(fresh, func(a, b entry) int { return int(a.Result.Position) - int(b.Result.Position) })
		if !inOrder && (op == opWriteOrdered || op == opTryWriteOrdered) {
			f.Fatalf("%s has lost the order: %+v", op, fresh)
		}
	}
	f.wantLog(held)
}

func bundlesAtAnEdgeThatKnowsNone(f *fixture) {
	edge := f.meddler(0, func(w http.ResponseWriter, batch api.Batch) bool {
		return slices.ContainsFunc(batch.Writes, func(w api.Write) bool { return w.Bundle.Count > 0 }) &&
			answerAll(w, batch, api.Result{Outcome: api.Invalid, Reason: api.Malformed, Field: "bundle"})
	})
	var held []entry
	for _, op := range []op{opWrite, opWriteOrdered} {
		s, first := f.bundling(request{Endpoints: []string{edge}})
		held = slices.Concat(held, first, s.want(none, request{Op: op, Entries: transfers(400)}).Entries)
		f.wantResult(s.want(uncommitted, request{Op: op, Entries: []entry{withLegs(2)}}).Entries[0], api.Invalid, api.Malformed)
	}
	f.wantLog(held)
}

func withLegs(further int) entry {
	e := entry{Payload: []byte("debit")}
	for _, leg := range transfers(further) {
		e.Legs = append(e.Legs, leg.Payload)
	}
	return e
}

// eachLeg returns an entry for each record that some committed ones should have made.
func eachLeg(entries ...entry) (legs []entry) {
	for _, e := range entries {
		legs = append(legs, e)
		for i, payload := range e.Legs {
			leg := entry{ID: api.LegID(e.ID, i+1, 1+len(e.Legs)), Payload: payload, Result: e.Result}
			leg.Result.Position += uint64(i + 1)
			legs = append(legs, leg)
		}
	}
	return legs
}

// untilLookedUp repeats a try of one entry while the leader has no time to look up its legs, as a caller must.
func untilLookedUp(try driver) driver {
	return func(r request) response {
		for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
			got := try(r)
			if got.Failure != uncommitted || got.Entries[0].Result.Reason != api.LookupsBusy || time.Now().After(deadline) {
				return got
			}
			r.Entries[0].ID = got.Entries[0].ID
		}
	}
}

func TestLegsOverGRPC(t *testing.T) { overGRPC(t, allOrNothing) }

func allOrNothing(f *fixture, way request) {
	var held []entry
	for _, op := range []op{opWrite, opTryWrite, opWriteOrdered, opTryWriteOrdered} {
		s := f.open(way)
		if op == opTryWrite || op == opTryWriteOrdered {
			s.driver = untilLookedUp(s.driver)
		}
		send := func(end failure, e entry) entry { return s.want(end, request{Op: op, Entries: []entry{e}}).Entries[0] }
		f.allowBundles(false)
		f.wantResult(send(uncommitted, withLegs(2)), api.Invalid, api.Unbundle)
		f.allowBundles(true)
		paid := send(none, withLegs(700))
		if again := send(none, paid); again.Result.Position != paid.Result.Position || !again.Result.Duplicate {
			f.Fatalf("%s gave %+v, and then %+v", op, paid.Result, again.Result)
		}
		for _, legs := range [][][]byte{nil, paid.Legs[:699], append(paid.Legs[:699:699], []byte("another")), append(paid.Legs[:700:700], []byte("more"))} {
			f.wantHolder(send(uncommitted, entry{ID: paid.ID, Payload: paid.Payload, Legs: legs}), paid)
		}
		f.wantHolder(send(uncommitted, entry{ID: paid.ID, Void: true}), paid)

		void, late := send(none, entry{ID: client.NewID(), Void: true}), withLegs(2)
		late.ID = void.ID
		f.wantHolder(send(uncommitted, late), void)
		half := make([]byte, api.MaxBundleBytes/2)
		f.wantResult(send(uncommitted, entry{Payload: half, Legs: [][]byte{half}}), api.Invalid, api.TooLarge)
		held = append(held, paid, void)
	}
	f.wantLog(eachLeg(held...))
}

func legsInOrder(f *fixture) {
	s, held := f.bundling(request{})
	entries := transfers(1500)
	for i := 0; i < len(entries); i += 1 + i%3 {
		entries[i] = withLegs(1 + i%4)
	}
	entries = s.want(none, request{Op: opWriteOrdered, Entries: entries}).Entries
	f.wantOrder(eachLeg(append(held, entries...)...))
}

func legsOutlastSetbacks(f *fixture) {
	f.allowBundles(true)
	proxy := f.tap(0, edits{results: func(n int, results []api.Result) error {
		for i := range results {
			if n < 2 {
				results[i] = api.Result{Outcome: api.Unknown, Reason: api.NoLeader, RetryAfterMS: 10, Pace: 20}
			} else if i%2 == n%2 {
				results[i] = api.Result{Outcome: api.Refused, Reason: api.LookupsBusy, RetryAfterMS: 1}
			}
		}
		return nil
	}})
	f.wantLog(eachLeg(f.open(proxy.only()).write(withLegs(99))...))
	if seen := proxy.seen(); len(seen) != 4 || slices.ContainsFunc(seen, func(e exchange) bool { return len(e.results) != 100 }) {
		f.Fatalf("there were %d requests, or one lacked a leg", len(seen))
	}
}

func readersCheckBundles(f *fixture) {
	s, held := f.bundling(request{})
	held = eachLeg(append(held, s.write(withLegs(1499))...)...)
	for _, e := range []entry{held[0], held[1], held[800], held[1500]} {
		s.want(none, request{Op: opVerify, ID: e.ID})
		s.want(forged, request{Op: opVerify, ID: e.ID, Entries: []entry{{Payload: []byte("changed")}}})
	}
}

//go:build extras

package conformance

import (
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
)

// The usual pace lets 40 writes go together, and the tap answers them with the pace of a far larger write.
func paceOfALargeWrite(f *fixture) {
	const usual, slow = 5000, 1
	var slowed atomic.Int32
	tap := f.tap(0, edits{results: func(n int, results []api.Result) error {
		pace := float64(usual)
		if n > 0 && len(results) > 1 {
			pace = slow
			slowed.Add(int32(len(results)))
		}
		for i := range results {
			if n == 0 {
				results[i] = api.Result{Outcome: api.Unknown, Reason: api.TimedOut, RetryAfterMS: 100}
			}
			results[i].Pace = pace
		}
		return nil
	}})
	began := time.Now()
	f.wantLog(f.open(tap.only()).write(transfers(2 * burst)...))
	if took := time.Since(began); slowed.Load() < 40 || took > 30*time.Second {
		f.Fatalf("it took %v, with %d writes in groups whose pace then fell", took, slowed.Load())
	}
}

// The first request is refused with a pace of one write at a time. Every later answer is a conflict that names no pace.
func conflictsAfterAPace(f *fixture) {
	tap := f.tap(0, edits{results: func(n int, results []api.Result) error {
		for i := range results {
			if results[i] = (api.Result{Outcome: api.Invalid, Reason: api.Conflict, Position: 1}); n == 0 {
				results[i] = api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 100, Pace: 50}
			}
		}
		return nil
	}})
	f.open(tap.only()).want(uncommitted, request{Op: opWrite, Entries: transfers(fullRequest)})
	if requests := len(tap.seen()); requests < 2 || requests > fullRequest {
		f.Fatalf("it took %d requests for %d writes", requests, fullRequest)
	}
}

//go:build extras

package conformance

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/weirlog/weir/api"
)

func (f *fixture) signingOrder(way request) session {
	key := f.key
	key.SignsOrder = true
	way.KeyFile = f.save(key)
	return f.open(way)
}

func TestSignedOrderOverGRPC(t *testing.T) { overGRPC(t, signedOrderAmongRepeats) }

func signedOrderAmongRepeats(f *fixture, way request) {
	f.allowBundles(true)
	s, entries := f.signingOrder(way), withIDs(transfers(1200))
	entries[0].Payload, entries[100].Payload = make([]byte, api.MaxPayloadBytes), make([]byte, api.MaxPayloadBytes) // which fill a bundle alone
	s.want(none, request{Op: opWriteOrdered, Entries: entries[:1]})
	s.want(none, request{Op: opWriteOrdered, Entries: entries[:70]})
	held := s.want(none, request{Op: opWriteOrdered, Entries: entries}).Entries
	f.wantOrder(held)
	for _, r := range f.wantLog(held) {
		if !r.Bundle.Seed.NamesPlace() {
			f.Fatalf("no signature covers the place of %+v", r)
		}
	}
}

func signedOrderIsNeverGivenUp(f *fixture) {
	got := f.signingOrder(request{}).want(uncommitted, request{Op: opWriteOrdered, Entries: transfers(3)})
	f.wantResult(got.Entries[0], api.Invalid, api.Unbundle)
	f.wantLog(nil)
}

// A void and a payment share no bundle, so the proxy has two to choose from.
func signedOrderThroughAProxyThatChangesIt(f *fixture) {
	f.allowBundles(true)
	for _, change := range []func(*api.Batch){
		func(b *api.Batch) { slices.Reverse(b.Writes) },
		func(b *api.Batch) { slices.Reverse(b.Writes); b.Order = nil },
	} {
		var changed atomic.Bool
		way := f.middlebox(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
			body, _ := io.ReadAll(r.Body)
			var batch api.Batch
			if r.URL.Path == api.PathWrites && json.Unmarshal(body, &batch) == nil && len(batch.Writes) == 2 && !changed.Swap(true) {
				change(&batch)
				body, _ = json.Marshal(batch)
			}
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			pass.ServeHTTP(w, r)
		})
		entries := withIDs(append(transfers(1), entry{Void: true}))
		f.signingOrder(way).want(none, request{Op: opWriteOrdered, Entries: entries})
		held := f.open(request{}).write(entries...)
		if first, second := held[0].Result.Position, held[1].Result.Position; first > second || !changed.Load() {
			f.Fatalf("they committed at %d and %d, and the proxy changed a request: %t", first, second, changed.Load())
		}
	}
}

//go:build extras

package conformance

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// wantOrder checks that the log holds just these entries, in this order.
func (f *fixture) wantOrder(entries []entry) {
	f.Helper()
	f.wantLog(entries)
	for i, e := range entries {
		if e.Result.Position != uint64(i+1) {
			f.Fatalf("write %d is at position %d", i+1, e.Result.Position)
		}
	}
}

// meddler is a proxy that lets a case see each request of writes first. If the
// case returns true, it has answered.
func (f *fixture) meddler(validator int, meddle func(w http.ResponseWriter, batch api.Batch) bool) string {
	target, err := url.Parse(f.cluster.URL(validator))
	must(f.T, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		var batch api.Batch
		if r.URL.Path != api.PathWrites || json.Unmarshal(body, &batch) != nil || !meddle(w, batch) {
			proxy.ServeHTTP(w, r)
		}
	}))
	f.Cleanup(server.Close)
	return server.URL
}

func orderThroughOvertaking(f *fixture) {
	var requests, pipelined atomic.Int64
	meddle := func(w http.ResponseWriter, batch api.Batch) bool {
		if batch.Order.Offset > 0 {
			pipelined.Add(1)
		}
		switch n := requests.Add(1); {
		case n == 9:
			w.WriteHeader(http.StatusBadGateway) // lost on its way
			return true
		case n%3 == 1:
			time.Sleep(10 * time.Millisecond)
		}
		return false
	}
	s := f.open(request{Endpoints: []string{f.meddler(0, meddle), f.meddler(1, meddle), f.meddler(2, meddle)}})
	f.wantOrder(s.want(none, request{Op: opWriteOrdered, Entries: transfers(2000)}).Entries)
	if pipelined.Load() == 0 {
		f.Fatal("no request followed another")
	}
}

func orderThroughRefusalsAndALeaderChange(f *fixture) {
	s, reader := f.open(request{TimeoutMS: 3000}), f.open(request{})
	finish := s.start(request{Op: opWriteOrdered, Entries: transfers(600)})
	reader.want(none, request{Op: opTail, Limit: 100})
	must(f.T, f.cluster.Kill(f.leader()))
	f.wantOrder(finish(none).Entries)
}

func orderEndsAtAnInvalidWrite(f *fixture) {
	s := f.open(request{})
	taken := s.write(transfers(1)...)
	// The conflict ends a request, so that the next one follows an ID that is in the log.
	entries := transfers(300)
	entries[fullRequest-1].ID = taken[0].ID
	entries = s.want(uncommitted, request{Op: opWriteOrdered, Entries: entries}).Entries
	f.wantResult(entries[fullRequest-1], api.Invalid, api.Conflict)
	for _, e := range entries[fullRequest:] {
		f.wantResult(e, api.Refused, api.OutOfOrder)
	}
	written := append(taken, entries[:fullRequest-1]...)

	entries = transfers(3)
	entries[1].Payload = make([]byte, api.MaxPayloadBytes+1)
	entries = s.want(uncommitted, request{Op: opTryWriteOrdered, Entries: entries}).Entries
	f.wantResult(entries[1], api.Invalid, api.TooLarge)
	f.wantResult(entries[2], api.Refused, api.OutOfOrder)
	f.wantOrder(append(written, entries[0]))
}

func ownLookups(f *fixture) {
	const noToken = "not-a-token"
	s := f.open(request{Token: noToken})
	written := s.write(transfers(1)...)
	own := request{Op: opLookupOwn, ID: written[0].ID}
	f.wantRecords(s.want(none, own).Records, written)
	s.want(failure(api.NotFound), request{Op: opLookupOwn, ID: client.NewID()})

	stranger := client.GenerateKey()
	stranger.Gateway = gatewayName
	f.open(request{KeyFile: f.save(stranger)}).want(failure(api.BadSignature), own)

	admin, err := client.New(client.Config{LogID: f.cluster.LogID(), Endpoints: f.cluster.URLs(), Token: f.cluster.Token()})
	must(f.T, err)
	result, err := admin.Admin(f.Context(), api.Command{RotateGateway: &api.RotateGateway{Name: gatewayName, PublicKey: stranger.PublicKey()}})
	must(f.T, errors.Join(err, admin.Close()))
	stranger.Version = result.KeyVersion
	s.want(failure(api.RetiredKey), own)
	f.wantRecords(f.open(request{KeyFile: f.save(stranger), Token: noToken}).want(none, own).Records, written)
}

func orderAfterARecovery(f *fixture) {
	forceRecovery := f.saveLog()
	s := f.open(request{})
	charge := s.want(none, request{Op: opWriteOrdered, Entries: transfers(1)}).Entries
	forceRecovery()

	refund := s.want(epochChanged, request{Op: opWriteOrdered, Entries: transfers(1)})
	f.wantLog(nil)
	s.want(none, request{Op: opAcceptEpoch, Epoch: refund.Epoch})
	f.wantOrder(s.want(none, request{Op: opWriteOrdered, Entries: append(charge, refund.Entries...)}).Entries)
}

func orderAtASlowPace(f *fixture) {
	// Every gap is then at least a second, which is longer than the leader remembers a sequence.
	tap := f.tap(0, edits{results: func(n int, results []api.Result) error {
		if results[0].Pace = 0.5; n == 0 {
			results[0] = api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 1, Pace: 0.5}
		}
		return nil
	}})
	s := f.open(tap.only())
	f.wantOrder(s.want(none, request{Op: opWriteOrdered, Entries: transfers(2)}).Entries)
	for _, e := range tap.seen() {
		if e.results[0].Reason == api.OutOfOrder {
			f.Fatal("a request followed one that had long been answered")
		}
	}
}

//go:build extras

package conformance

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/weirlog/weir/api"
)

// middlebox is a proxy in front of the first validator. It gives each request to handle.
func (f *fixture) middlebox(handle func(w http.ResponseWriter, r *http.Request, pass http.Handler)) request {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		target, _ := url.Parse(f.cluster.URL(0))
		pass := httputil.NewSingleHostReverseProxy(target)
		pass.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		handle(w, r, pass)
	}))
	f.Cleanup(server.Close)
	return request{Endpoints: []string{server.URL}, TimeoutMS: 1000}
}

func proxysWordSettlesNothing(f *fixture) {
	type answer struct {
		status int
		body   string
	}
	for _, a := range []answer{
		{200, `{"status": "ok"}`}, {302, ""}, {400, `{"reason": "malformed"}`}, {403, "<h1>Forbidden</h1>"}, {403, `{"reason": "forbidden"}`},
		{404, `{"reason": "not_found"}`}, {409, `{"reason": "conflict"}`}, {413, ""}, {429, `{"reason": "over_capacity"}`},
	} {
		s := f.open(f.middlebox(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
			if r.URL.Path == api.PathInfo {
				pass.ServeHTTP(w, r)
				return
			}
			pass.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(a.status)
			_, _ = io.WriteString(w, a.body)
		}))
		written := s.want(uncommitted, request{Op: opTryWrite, Entries: transfers(1)}).Entries[0]
		if written.Result.Outcome != api.Unknown || !written.InDoubt {
			f.Errorf("after a proxy's %v, a write that it passed on is %+v", a, written)
		}
		if a.status == 200 || a.status == 404 {
			for _, op := range []op{opLookup, opRead} {
				if got := s.driver(request{Op: op, ID: written.ID, DeadlineMS: patience.Milliseconds()}); got.Failure != other && got.Failure != unreachable {
					f.Errorf("after a proxy's %v, a %s gives %+v", a, op, got)
				}
			}
		}
	}
}

func dropOwnHeaders(header http.Header) {
	for name := range header {
		if strings.HasPrefix(name, "Weir-") {
			delete(header, name)
		}
	}
}

func recoveryBehindAProxyThatDropsHeaders(f *fixture) {
	through := f.middlebox(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		dropOwnHeaders(r.Header)
		pass.(*httputil.ReverseProxy).ModifyResponse = func(response *http.Response) error {
			dropOwnHeaders(response.Header)
			return nil
		}
		pass.ServeHTTP(w, r)
	})
	through.TimeoutMS = 0
	writer, reader, asker := f.open(through), f.open(through), f.open(through)
	kept := writer.write(transfers(2)...)
	rollBack := f.saveLog()
	lost := writer.write(transfers(2)...)
	if lost[0].Epoch != 1 {
		f.Errorf("a commit states epoch %d", lost[0].Epoch)
	}
	f.wantRecords(reader.want(none, request{Op: opTail, Limit: 4}).Records, append(kept, lost...))
	asker.want(failure(api.NotFound), request{Op: opLookupOwn, ID: api.ID{1}})
	rollBack()

	writer.want(epochChanged, request{Op: opWrite, Entries: transfers(1)})
	reader.want(epochChanged, request{Op: opRead, From: 5})
	asker.want(epochChanged, request{Op: opLookupOwn, ID: lost[0].ID})
	f.wantLog(kept) // a request that was meant for the old epoch commits nothing
}

func proxyWithASizeLimit(f *fixture) {
	const limit = 16 << 10
	var requests atomic.Int64
	through := f.middlebox(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		if requests.Add(1); r.ContentLength <= limit {
			pass.ServeHTTP(w, r)
		} else if _, err := io.Copy(io.Discard, r.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	})
	through.TimeoutMS = 0
	sized := func(n, bytes int) []entry {
		entries := transfers(n)
		for i := range entries {
			entries[i].Payload = append(entries[i].Payload, make([]byte, bytes)...)
		}
		return entries
	}
	written := f.open(through).want(none, request{Op: opWriteOrdered, Entries: sized(300, 1000)}).Entries
	f.wantOrder(written)
	requests.Store(0)
	written = append(written, f.open(through).write(sized(300, 1000)...)...)
	if n := requests.Load(); n > 200 {
		f.Errorf("300 writes took %d requests, where 11 fit in one", n)
	}

	// One that cannot pass even alone holds up no other.
	s := f.open(through)
	for mixed := append(sized(1, limit), sized(5, 10)...); ; {
		mixed = s.want(uncommitted, request{Op: opWrite, Entries: mixed, DeadlineMS: 500}).Entries
		if done := mixed[1:]; !hasUncommitted(done) {
			if mixed[0].Result.Outcome != api.Unknown {
				f.Errorf("a write that is too large for the proxy is %+v", mixed[0].Result)
			}
			f.wantLog(append(written, done...))
			return
		}
	}
}

func hasUncommitted(entries []entry) bool {
	for _, e := range entries {
		if e.Result.Outcome != api.Committed {
			return true
		}
	}
	return false
}

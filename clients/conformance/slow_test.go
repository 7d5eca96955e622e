//go:build extras

package conformance

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func shortCallsFailOver(f *fixture) {
	f.open(request{}).write(transfers(1)...)
	for _, call := range []request{{Op: opWrite, Entries: transfers(1)}, {Op: opRead}, {Op: opTail, Limit: 1}} {
		var used, paused atomic.Int32 // the taps are 1 and 2
		var both request
		for n := range int32(2) {
			tap := f.tap(0, edits{request: func(r *http.Request) {
				if paused.Load() == n+1 {
					<-f.Context().Done()
				} else if r.URL.Path != api.PathInfo {
					used.Store(n + 1)
				}
			}})
			both = request{Endpoints: append(both.Endpoints, tap.url), CAFile: tap.caFile, TimeoutMS: 1500}
		}
		s := f.open(both)
		s.want(none, call)
		paused.Store(used.Load())
		call.DeadlineMS = 800
		f.await(string(call.Op)+" has left the silent endpoint", func() bool { return s.driver(call).Failure == none })
	}
}

// A worker saves its cursor beside its tail in this way.
func tailHoldsUpNothing(f *fixture) {
	tap := f.tap(0, edits{})
	way := tap.only()
	way.MaxConnections, way.TimeoutMS = 1, 2*patience.Milliseconds() // so that no quiet tail gives its connection up
	s := f.open(way)
	s.want(none, request{Op: opTail, From: 1, Limit: 1, Background: true, DeadlineMS: way.TimeoutMS})
	f.await("the tail has begun", tap.tailing)
	written := s.write(transfers(1)...)
	f.wantRecords(s.want(none, request{Op: opJoin}).Records, written)
}

// thinLine gives 160 KB a second.
type thinLine struct{ io.ReadCloser }

func (l thinLine) Read(p []byte) (int, error) {
	time.Sleep(50 * time.Millisecond)
	return l.ReadCloser.Read(p[:min(len(p), 8<<10)])
}

func tailOnAThinLine(f *fixture) {
	written := f.open(request{}).write(entry{Payload: make([]byte, api.MaxPayloadBytes)})
	way := f.tap(0, edits{response: func(response *http.Response) error {
		response.Body = thinLine{response.Body}
		return nil
	}}).only()
	way.TimeoutMS = 1500 // the record takes over two seconds
	f.wantRecords(f.open(way).want(none, request{Op: opTail, From: 1, Limit: 1}).Records, written)
}

func TestTheLargestRecordPassesAThinLineOverGRPC(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newGoDriver, cluster.Options{Validators: 1, GRPC: true}, client.GenerateKey())
	line := f.address(f.cluster.GRPCAddrs()[0])
	line.thin.Store(true)
	s := f.open(request{GRPC: []string{line.Addr().String()}, TimeoutMS: 1300}) // the record takes over 1.6 s
	var written []entry
	for _, op := range []op{opWrite, opWriteOrdered} {
		written = append(written, s.want(none, request{Op: op, Entries: []entry{{Payload: make([]byte, api.MaxPayloadBytes)}}}).Entries...)
	}
	for _, op := range []op{opRead, opTail, opLookup, opLookupOwn} {
		// A read that has timed out is not repeated, so a busy machine may fail one.
		f.await(string(op)+" has passed", func() bool {
			got := s.driver(request{Op: op, From: 1, Limit: 1, ID: written[0].ID, DeadlineMS: 10_000})
			return got.Failure == none && got.Records[0].ID == written[0].ID && len(got.Records[0].Payload) == api.MaxPayloadBytes
		})
	}
}

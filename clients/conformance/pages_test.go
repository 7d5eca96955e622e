//go:build extras

package conformance

import (
	"bytes"
	"net/http"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/storage/packedtail"
)

var longAgo = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// trusting is one validator that keeps its epoch across a reboot.
var trusting = cluster.Options{Validators: 1, GRPC: true, TrustOwnDisk: true}

// overGRPC runs a case for the Go client's other transport.
func overGRPC(t *testing.T, run func(*fixture, request)) {
	t.Parallel()
	f := newFixture(t, newGoDriver, trusting, client.GenerateKey())
	run(f, request{GRPC: f.cluster.GRPCAddrs()})
}

func overHTTP(run func(*fixture, request)) func(*fixture) {
	return func(f *fixture) { run(f, request{}) }
}

func TestATailsPagesTellTheEndOverGRPC(t *testing.T) { overGRPC(t, pagesTellTheEnd) }

func pagesTellTheEnd(f *fixture, way request) {
	s := f.open(way)
	written := s.write(transfers(3000)...)
	for _, r := range []request{{}, {CreatedSince: longAgo}, {Gateway: gatewayName}} {
		r.Op = opFollow
		f.wantRecords(s.want(none, r).Records, written)
	}
}

func TestAnUndatedRecordIsNotLeftOutUnaskedOverGRPC(t *testing.T) { overGRPC(t, undatedRecords) }

func undatedRecords(f *fixture, way request) {
	s := f.open(way)
	for _, id := range []api.ID{client.NewID(), uuid.New(), client.NewID()} {
		s.write(entry{ID: id, Payload: []byte("pay")})
	}
	for _, op := range []op{opRead, opFollow} {
		if got := s.want(failure(api.Malformed), request{Op: op, CreatedSince: longAgo}); len(got.Records) > 1 {
			f.Errorf("%s gave a cursor past the undated record", op)
		}
		for choice, left := range map[string]uint64{api.UndatedCount: 1, api.UndatedInclude: 0} {
			if got := s.want(none, request{Op: op, CreatedSince: longAgo, Undated: choice}); got.Undated != left || uint64(len(got.Records)) != 3-left {
				f.Errorf("%s with %s gave %d records, and counted %d", op, choice, len(got.Records), got.Undated)
			}
		}
	}
}

// Until an upgrade is complete, a validator checks no position whose epoch is left out.
func positionsNameTheirEpoch(f *fixture) {
	f.open(request{}).write(transfers(3)...)
	var unnamed atomic.Int32
	s := f.open(f.tap(0, edits{request: func(r *http.Request) {
		if q := r.URL.Query(); r.URL.Path != api.PathInfo && !q.Has(api.ParamEpoch) && !q.Has(api.ParamCursor) {
			unnamed.Add(1)
		}
	}}).only())
	termless := api.Cursor{Log: f.cluster.LogID(), Epoch: api.FirstEpoch, Position: 1}
	for _, r := range []request{
		{Op: opRead, From: 2}, {Op: opTail, From: 2}, {Op: opRead, MinPosition: 1}, {Op: opRead, Cursor: termless}, {Op: opTail, Cursor: termless},
	} {
		r.Limit = 1
		if s.want(none, r); unnamed.Swap(0) > 0 {
			f.Errorf("%+v named no epoch", r)
		}
	}
}

func TestRecordsThatCompressWellComeInSmallPagesOverGRPC(t *testing.T) { overGRPC(t, smallPages) }

func smallPages(f *fixture, way request) {
	const count, mostInAPage = 100, api.MaxPageBytes / api.MaxPayloadBytes
	entries := transfers(count)
	for i := range entries {
		entries[i].Payload = bytes.Repeat([]byte(" "), api.MaxPayloadBytes)
	}
	entries = f.open(way).write(entries...)

	conn, err := grpc.NewClient(way.GRPC[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(f.T, err)
	defer conn.Close()
	pages, err := weirpb.NewWeirClient(conn).TailFiltered(metadata.AppendToOutgoingContext(f.Context(), "authorization", "Bearer "+f.cluster.Token()),
		&weirpb.FilteredTailRequest{PackedLevel: packedtail.Level})
	must(f.T, err)
	for next := uint64(1); next <= count; {
		page, err := pages.Recv()
		must(f.T, err)
		if records, err := packedtail.Unpack(nil, page.GetPacked()); err != nil || len(records) > mostInAPage {
			f.Errorf("the validator sent a page that unpacks to %d records, with %v", len(records), err)
		}
		next = page.GetNext()
	}
	records := f.open(way).want(none, request{Op: opTail, Limit: count}).Records
	f.wantRecords(records, entries)
}

func tailKeepsItsStart(f *fixture) {
	var cut atomic.Bool
	line := f.tap(0, edits{response: func(response *http.Response) error {
		if response.Request.URL.Path == api.PathTail && cut.Load() {
			response.Body.Close()
			response.Body = http.NoBody
		}
		return nil
	}})
	cut.Store(true)
	end := f.open(line.only()).start(request{Op: opTail, Limit: 1})
	f.await("the tail has begun", line.tailing)
	writer := f.open(request{})
	writer.write(transfers(1)...)
	writer.write(transfers(1)...)
	if out, err := exec.Command(clustertest.Binary(f.T), "trim", "--through", "1", "--yes", "--profile", f.cluster.ProfilePath()).CombinedOutput(); err != nil {
		f.Fatalf("%v: %s", err, out)
	}
	writer.want(failure(api.Trimmed), request{Op: opRead, From: 1})
	cut.Store(false)
	end(failure(api.Trimmed))
}

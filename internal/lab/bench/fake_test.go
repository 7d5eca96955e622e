//go:build extras

package bench_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"golang.org/x/time/rate"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/grpcapi"
	"github.com/weirlog/weir/internal/frontend/httpapi"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/lab/bench"
	"github.com/weirlog/weir/internal/lab/load"
)

const fakeBound = 1000

type writeKey struct {
	gateway string
	id      api.ID
}

// fakeLog is a cluster in memory, behind the real front ends. Its hooks plant
// the bugs that a real cluster, with luck, does not have.
type fakeLog struct {
	searched atomic.Pointer[string] // the gateway of the latest search

	id       api.LogID
	capacity *rate.Limiter

	// answer replaces the handling of a valid write. It runs under the lock.
	answer func(w *api.Write) api.Result
	// serve changes what one validator's readers get. It runs under the lock.
	serve   func(validator int, records []api.Record) []api.Record
	backlog func() int64

	mu        sync.Mutex
	keys      map[string]*[api.KeyBytes]byte
	records   []api.Record
	positions map[writeKey]uint64
	more      chan struct{}
}

func newFakeLog() *fakeLog {
	l := &fakeLog{
		id: uuid.New(), capacity: rate.NewLimiter(rate.Inf, 0), more: make(chan struct{}),
		keys: map[string]*[api.KeyBytes]byte{}, positions: map[writeKey]uint64{},
		serve:   func(_ int, records []api.Record) []api.Record { return records },
		backlog: func() int64 { return 0 },
	}
	l.answer = l.honest
	return l
}

var refusal = api.Result{Outcome: api.Refused, Reason: api.OverCapacity, RetryAfterMS: 20, Pace: 100}

func (l *fakeLog) honest(w *api.Write) api.Result {
	position := l.positions[writeKey{w.Gateway, w.ID}]
	switch {
	case !l.capacity.Allow():
		return refusal
	case position == 0:
		return l.append(w)
	case bytes.Equal(l.records[position-1].Payload, w.Payload):
		return api.Result{Outcome: api.Committed, Position: position, Duplicate: true}
	}
	return api.Result{Outcome: api.Invalid, Reason: api.Conflict, Position: position}
}

func (l *fakeLog) append(w *api.Write) api.Result {
	record := api.Record{
		Position: uint64(len(l.records) + 1), Gateway: strings.Clone(w.Gateway), ID: w.ID,
		Payload: bytes.Clone(w.Payload), Signature: bytes.Clone(w.Signature),
	}
	l.records, l.positions[writeKey{record.Gateway, w.ID}] = append(l.records, record), record.Position
	close(l.more)
	l.more = make(chan struct{})
	return api.Result{Outcome: api.Committed, Position: record.Position}
}

// start serves the log from three validators.
func (l *fakeLog) start(t *testing.T) *bench.Remote {
	t.Helper()
	remote := &bench.Remote{Part: load.Whole}
	remote.Config.Token = "token"
	serve := func(server interface {
		Serve(net.Listener) error
		Shutdown(context.Context) error
	}) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		served := make(chan error, 1)
		go func() { served <- server.Serve(listener) }()
		t.Cleanup(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			if err := errors.Join(server.Shutdown(ctx), <-served); err != nil {
				t.Error(err)
			}
		})
		return listener.Addr().String()
	}
	for i := range 3 {
		v, quiet := &fakeValidator{fakeLog: l, index: i}, slog.New(slog.DiscardHandler)
		budget := limits.New(config.Limits{
			Connections: config.DefaultConnections, BufferedBytes: config.DefaultBufferedBytes, Readers: config.DefaultReaders,
		})
		m := metrics.New(v)
		remote.Config.Endpoints = append(remote.Config.Endpoints,
			"http://"+serve(httpapi.New(v, httpapi.Options{Budget: budget, Metrics: m, Log: quiet})))
		remote.GRPC = append(remote.GRPC, serve(grpcapi.New(v, grpcapi.Options{Budget: budget, Metrics: m, Log: quiet})))
	}
	return remote
}

// fakeValidator has the methods that the bench calls.
type fakeValidator struct {
	service.Service
	*fakeLog
	index int
}

func (v *fakeValidator) Info() api.Info {
	return api.Info{LogID: v.id, Epoch: 1, Signatures: api.Synthetic, Validator: "v" + strconv.Itoa(v.index+1)}
}

func (v *fakeValidator) Status() api.Status {
	return api.Status{
		Info: v.Info(), Phase: api.PhaseLeader, Ready: true, Term: 1, Leader: "v1", Bound: api.Bound{MaxBacklog: fakeBound},
		Ingress:    api.IngressStatus{Backlog: v.backlog()},
		Validators: slices.Repeat([]api.PeerStatus{{Voter: true, Current: true}}, 3),
	}
}

func (*fakeValidator) Healthy() bool                       { return true }
func (*fakeValidator) Ready() bool                         { return true }
func (*fakeValidator) Authorize(string, api.Role) error    { return nil }
func (*fakeValidator) Await(context.Context, uint64) error { return nil }

func (v *fakeValidator) Admin(_ context.Context, command *api.Command, _ service.Caller) (api.CommandResult, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, gateway := range command.AddGateways {
		v.keys[gateway.Name] = (*[api.KeyBytes]byte)(gateway.PublicKey)
	}
	return api.CommandResult{}, nil
}

func (v *fakeValidator) Submit(writes []api.Write, results []api.Result, done func()) {
	defer done()
	v.mu.Lock()
	defer v.mu.Unlock()
	for i := range writes {
		w := &writes[i]
		if api.Verify(api.Synthetic, v.keys[w.Gateway], api.AppendSigned(nil, v.id, w.Gateway, w.ID, w.Payload), w.Signature) {
			results[i] = v.answer(w)
		} else {
			results[i] = api.Result{Outcome: api.Invalid, Reason: api.BadSignature}
		}
	}
}

func (v *fakeValidator) Seek(from uint64, filter api.Filter) (uint64, error) {
	v.searched.Store(&filter.Gateway)
	return from, nil
}

func (v *fakeValidator) Scan(from uint64, limit int, _ api.Filter, visit func(*api.Record)) (api.Page, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	from, last := max(from, 1), uint64(len(v.records))
	if from > last {
		return api.Page{Next: from, Last: last}, nil
	}
	next := min(from+uint64(limit), last+1)
	for _, record := range v.serve(v.index, slices.Clone(v.records[from-1:next-1])) {
		visit(&record)
	}
	return api.Page{Next: next, Last: last}, nil
}

func (v *fakeValidator) Lookup(_ context.Context, gateway string, id api.ID, _ uint64) (api.Record, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	position := v.positions[writeKey{gateway, id}]
	if position == 0 {
		return api.Record{}, api.Errorf(api.NotFound, "no such write")
	}
	return v.records[position-1], nil
}

func (v *fakeValidator) Applied() (uint64, <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return uint64(len(v.records)), v.more
}

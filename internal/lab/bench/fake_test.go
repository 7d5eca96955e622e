//go:build extras

package bench_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strconv"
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
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/lab/bench"
	"github.com/weirlog/weir/internal/lab/load"
)

const fakeBound = 1000

// fakeLog is a cluster in memory, behind the real front ends. Its hooks plant
// the bugs that a real cluster, with luck, does not have.
type fakeLog struct {
	*servicetest.Fake
	keys     sync.Map               // by gateway
	searched atomic.Pointer[string] // the gateway of the latest search
	capacity *rate.Limiter

	// answer is the Fake's judge of validly signed writes.
	answer func(w api.Write) api.Result
	// serve changes what one validator's readers get. It runs under serving.
	serve   func(validator int, records []api.Record) []api.Record
	serving sync.Mutex
	backlog func() int64
	// forgetful makes lookups find nothing.
	forgetful bool
	// disorderly makes an ordered request go on past a refusal.
	disorderly bool

	ordering sync.Mutex
	passed   map[uuid.UUID]uint32 // how many writes of each sequence have committed
	// joined counts the requests that committed behind another of their sequence.
	joined atomic.Int64
}

func newFakeLog() *fakeLog {
	l := &fakeLog{
		Fake: servicetest.New(), capacity: rate.NewLimiter(rate.Inf, 0),
		serve:   func(_ int, records []api.Record) []api.Record { return records },
		backlog: func() int64 { return 0 }, passed: map[uuid.UUID]uint32{},
	}
	l.OncePerID, l.answer = true, l.honest
	l.Judge(func(w api.Write) api.Result {
		key, _ := l.keys.Load(w.Gateway)
		if !api.Verify(api.Synthetic, key.(*[api.KeyBytes]byte), api.AppendSigned(nil, l.Info().LogID, w.Gateway, w.ID, w.Payload), w.Signature) {
			return api.Result{Outcome: api.Invalid, Reason: api.BadSignature}
		}
		return l.answer(w)
	})
	return l
}

var refusal = api.Result{Outcome: api.Refused, Reason: api.OverCapacity, RetryAfterMS: 20, Pace: 100}

func (l *fakeLog) honest(api.Write) api.Result {
	if !l.capacity.Allow() {
		return refusal
	}
	return api.Result{}
}

// start serves the log from three validators.
func (l *fakeLog) start(t *testing.T) *bench.Remote {
	t.Helper()
	return serveValidators(t, 3, func(i int) service.Service { return &fakeValidator{fakeLog: l, index: i} })
}

// serveValidators puts the real front ends before some services.
func serveValidators(t testing.TB, count int, validator func(i int) service.Service) *bench.Remote {
	t.Helper()
	remote := &bench.Remote{Part: load.Whole}
	remote.Config.Token, remote.Config.LogID = servicetest.AdminToken, validator(0).Info().LogID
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
	for i := range count {
		v, quiet := validator(i), slog.New(slog.DiscardHandler)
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

// fakeValidator is one of the three.
type fakeValidator struct {
	*fakeLog
	index int
}

func (v *fakeValidator) Info() api.Info {
	info := v.Fake.Info()
	info.Signatures, info.Validator = api.Synthetic, "v"+strconv.Itoa(v.index+1)
	return info
}

func (v *fakeValidator) Status() api.Status {
	return api.Status{
		Info: v.Info(), Phase: api.PhaseLeader, Ready: true, Term: 1, Leader: "v1", Bound: api.Bound{MaxBacklog: fakeBound},
		Ingress:    api.IngressStatus{Backlog: v.backlog()},
		Validators: slices.Repeat([]api.PeerStatus{{Voter: true, Current: true}}, 3),
	}
}

func (v *fakeValidator) Admin(_ context.Context, command *api.Command, _ service.Caller) (api.CommandResult, error) {
	for _, gateway := range command.AddGateways {
		v.keys.Store(gateway.Name, (*[api.KeyBytes]byte)(gateway.PublicKey))
	}
	return api.CommandResult{}, nil
}

func (v *fakeValidator) Seek(from uint64, filter api.Filter) (uint64, error) {
	v.searched.Store(&filter.Gateway)
	return from, nil
}

func (v *fakeValidator) Scan(from uint64, limit int, filter api.Filter, visit func(*api.Record)) (api.Page, error) {
	var records []api.Record
	page, err := v.Fake.Scan(from, limit, filter, func(r *api.Record) { records = append(records, *r) })
	v.serving.Lock()
	defer v.serving.Unlock()
	for _, record := range v.serve(v.index, records) {
		visit(&record)
	}
	return page, err
}

func (v *fakeValidator) Lookup(ctx context.Context, gateway string, id api.ID, minPosition uint64) (api.Record, error) {
	if v.forgetful {
		return api.Record{}, api.Errorf(api.NotFound, "no such write")
	}
	return v.Fake.Lookup(ctx, gateway, id, minPosition)
}

func (v *fakeValidator) LookupOwn(ctx context.Context, request *api.OwnLookup) (api.Record, error) {
	key, _ := v.keys.Load(request.Gateway)
	if !api.Verify(api.Synthetic, key.(*[api.KeyBytes]byte), request.Signed(v.Info().LogID), request.Signature) {
		return api.Record{}, api.Errorf(api.BadSignature, "not this gateway's")
	}
	return v.Lookup(ctx, request.Gateway, request.ID, 0)
}

func (l *fakeLog) SubmitRequest(r service.Request, settled []int32) []int32 {
	if r.Order != nil {
		l.submitOrdered(*r.Order, r.Writes, r.Results, r.Done)
	} else {
		l.Submit(r.Writes, r.Results, r.Done)
	}
	return settled
}

// submitOrdered holds a request that comes early for a moment, and answers after a delay, so that several are under way.
func (l *fakeLog) submitOrdered(order api.Order, writes []api.Write, results []api.Result, done func()) {
	l.ordering.Lock()
	defer l.ordering.Unlock()
	for try := 0; try < 20 && l.passed[order.Sequence] < order.Offset; try++ {
		l.ordering.Unlock()
		time.Sleep(time.Millisecond)
		l.ordering.Lock()
	}
	for i := range writes {
		if results[i] = (api.Result{Outcome: api.Refused, Reason: api.OutOfOrder}); !l.disorderly && l.passed[order.Sequence] != order.Offset+uint32(i) {
			continue
		}
		if l.Submit(writes[i:i+1], results[i:i+1], func() {}); results[i].Outcome != api.Refused {
			if l.passed[order.Sequence]++; i == 0 && order.Offset > 0 {
				l.joined.Add(1)
			}
		}
	}
	// The Fake commits what it calls unknown, and all that follows such a write is in doubt too.
	if first := slices.IndexFunc(results, func(r api.Result) bool { return r.Outcome == api.Unknown }); first >= 0 {
		for i := range results[first:] {
			results[first+i] = results[first]
		}
	}
	time.AfterFunc(3*time.Millisecond, done)
}

package edge

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/grpcapi"
	"github.com/weirlog/weir/internal/frontend/httpapi"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

var (
	testLimits = config.Limits{Connections: 1000, BufferedBytes: 64 << 20, Readers: 100}
	quiet      = slog.New(slog.DiscardHandler)
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	return l
}

func eventually(t testing.TB, what string, met func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !met(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// validator is the real front ends over a fake log. A payload names the result that it gets.
type validator struct {
	*servicetest.Fake
	api.Member
	listed atomic.Pointer[[]api.Member]
	// frozen is locked while its gRPC port reads nothing.
	frozen sync.RWMutex
	// forgeries counts those that have reached it.
	forgeries atomic.Int64
	lookedUp  chan struct{}
	// An empty one has no log, and so is unready too.
	unready, empty atomic.Bool
	// A busy one is as late with a probe's answer as one in another region.
	busy atomic.Bool

	mu       sync.Mutex
	requests []service.Request
}

func (v *validator) Ready() bool {
	if v.busy.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	return !v.unready.Load() && !v.empty.Load()
}

func (v *validator) Info() api.Info {
	if v.empty.Load() {
		return api.Info{}
	}
	return v.Fake.Info()
}

func (v *validator) Members(context.Context) ([]api.Member, error) { return *v.listed.Load(), nil }

func (v *validator) SubmitRequest(r service.Request, settled []int32) []int32 {
	seen := service.Request{Writes: make([]api.Write, len(r.Writes)), Starts: ingress.Starts(strings.Clone(string(r.Starts))), Doubted: r.Doubted}
	for i, w := range r.Writes {
		seen.Writes[i] = api.Write{ID: w.ID, Outbox: w.Outbox, Epoch: w.Epoch}
	}
	if r.Order != nil {
		seen.Order = new(*r.Order)
	}
	v.mu.Lock()
	v.requests = append(v.requests, seen)
	v.mu.Unlock()
	if r.Writes[0].Gateway == "stranger" {
		r.OnWait()
		<-v.lookedUp
	}
	if slices.ContainsFunc(r.Writes, isSlow) {
		return v.submitSlow(r, settled)
	}
	return v.Fake.SubmitRequest(r, settled)
}

func isSlow(w api.Write) bool { return string(w.Payload) == "slow" }

// submitSlow finishes a request only once lookedUp is closed.
func (v *validator) submitSlow(r service.Request, settled []int32) []int32 {
	done := r.Done
	r.Done = func() {}
	settled = v.Fake.SubmitRequest(r, settled)
	var known []int32
	for i, w := range r.Writes {
		if !isSlow(w) && r.Results[i].Outcome == api.Committed {
			known = append(known, int32(i))
		}
	}
	if r.OnPart != nil && len(known) > 0 {
		r.OnPart(known)
	}
	go func() { <-v.lookedUp; done() }()
	return settled
}

func (v *validator) seen() []service.Request {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.requests
}

// takeTurns reports whether two validators each get one of every two writes, for a while.
func takeTurns(a, b *validator, write func()) bool {
	for range 10 {
		inA, inB := len(a.Records()), len(b.Records())
		write()
		write()
		if len(a.Records()) == inA || len(b.Records()) == inB {
			return false
		}
	}
	return true
}

// freeze lasts until the test's end at most, or a failed test could not stop its servers.
func (v *validator) freeze(t testing.TB) (thaw func()) {
	v.frozen.Lock()
	thaw = sync.OnceFunc(v.frozen.Unlock)
	t.Cleanup(thaw)
	return thaw
}

type freezing struct {
	net.Listener
	frozen *sync.RWMutex
}

func (l freezing) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return freezingConn{c, l.frozen}, err
}

type freezingConn struct {
	net.Conn
	frozen *sync.RWMutex
}

func (c freezingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.frozen.RLock()
	defer c.frozen.RUnlock()
	return n, err
}

func startValidator(t testing.TB) *validator { return startValidatorWith(t, testLimits) }

func startValidatorWith(t testing.TB, l config.Limits) *validator {
	web, rpc, budget := listen(t), listen(t), limits.New(l)
	v := &validator{Fake: servicetest.New(), lookedUp: make(chan struct{}), Member: api.Member{HTTP: web.Addr().String(), GRPC: rpc.Addr().String()}}
	v.listed.Store(&[]api.Member{v.Member})
	v.Judge(func(w api.Write) api.Result {
		switch {
		case string(w.Payload) == "forged":
			v.forgeries.Add(1)
			return api.Result{Outcome: api.Invalid, Reason: api.BadSignature}
		case string(w.Payload) == "refused":
			return api.Result{Outcome: api.Refused, Reason: api.OverShare, RetryAfterMS: 70, Pace: 2.5}
		case len(w.Payload) > api.MaxPayloadBytes:
			return api.Result{Outcome: api.Invalid, Reason: api.TooLarge}
		}
		return api.Result{}
	})
	for l, s := range map[net.Listener]server{
		web:                      httpapi.New(v, httpapi.Options{Budget: budget, Metrics: metrics.New(v), Log: quiet}),
		freezing{rpc, &v.frozen}: grpcapi.New(v, grpcapi.Options{Budget: budget, Metrics: metrics.New(v), Log: quiet}),
	} {
		go s.Serve(l) //nolint:errcheck // a failure shows in the test
		t.Cleanup(func() { _ = s.Shutdown(t.Context()) })
	}
	return v
}

// running is an edge that was told of one validator's HTTP port.
type running struct {
	t     testing.TB
	ports Ports
	stop  func()
}

func startEdge(t testing.TB, seed *validator) *running { return startEdgeWith(t, seed, testLimits) }

func startEdgeWith(t testing.TB, seed *validator, l config.Limits) *running {
	e, ended := &running{t: t, ports: Ports{HTTP: listen(t), GRPC: listen(t)}}, make(chan error)
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		ended <- Run(ctx, Config{
			LogID: seed.Info().LogID, Endpoints: []string{"http://" + seed.HTTP}, Limits: l, Log: quiet,
			Balancers: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		}, e.ports)
	}()
	e.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(e.stop)
	eventually(t, "the edge is ready", e.dial().ready)
	return e
}

func (e *running) grpc() weirpb.WeirClient {
	conn, err := dial(e.ports.GRPC.Addr().String(), netip.Addr{}, nil)
	check(e.t, err)
	e.t.Cleanup(func() { conn.Close() })
	return weirpb.NewWeirClient(conn)
}

// caller is one HTTP connection.
type caller struct {
	t testing.TB
	net.Conn
	answers *bufio.Reader
}

func (e *running) dial() *caller {
	c, err := net.Dial("tcp", e.ports.HTTP.Addr().String())
	check(e.t, err)
	check(e.t, c.SetDeadline(time.Now().Add(time.Minute)))
	e.t.Cleanup(func() { c.Close() })
	return &caller{e.t, c, bufio.NewReader(c)}
}

// dialFrom plays a balancer.
func (e *running) dialFrom(address string) *caller {
	c := e.dial()
	_, err := io.WriteString(c, "PROXY TCP4 "+address+" 127.0.0.1 4000 443\r\n")
	check(e.t, err)
	return c
}

// begin posts the body, unless that is nil. Headers come as name, value.
func (c *caller) begin(path string, body any, headers ...string) *http.Response {
	c.t.Helper()
	request, err := http.NewRequest(http.MethodGet, "http://edge"+path, nil)
	if text, _ := json.Marshal(body); body != nil {
		request, err = http.NewRequest(http.MethodPost, "http://edge"+path, bytes.NewReader(text))
	}
	check(c.t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	check(c.t, request.Write(c))
	response, err := http.ReadResponse(c.answers, request)
	check(c.t, err)
	return response
}

func decode[T any](c *caller, path string, body any, headers ...string) (value T, epoch string) {
	c.t.Helper()
	response := c.begin(path, body, headers...)
	defer response.Body.Close()
	check(c.t, json.NewDecoder(response.Body).Decode(&value))
	return value, response.Header.Get(api.HeaderEpoch)
}

func (c *caller) write(w api.Write) api.Result {
	c.t.Helper()
	result, _ := decode[api.Result](c, api.PathWrite, w)
	return result
}

func (c *caller) status(path string) int {
	response := c.begin(path, nil)
	defer response.Body.Close()
	return response.StatusCode
}

func (c *caller) ready() bool { return c.status(api.PathReady) == http.StatusOK }

func newWrite(payload string) api.Write {
	return api.Write{Gateway: "shop", ID: uuid.New(), Payload: []byte(payload), Signature: make([]byte, api.SignatureBytes)}
}

func newWrites(n int, payload string) (writes []api.Write) {
	for range n {
		writes = append(writes, newWrite(payload))
	}
	return writes
}

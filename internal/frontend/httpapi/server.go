// Package httpapi serves Weir's HTTP API. Its own code neither allocates nor logs
// for a write or a refusal, and everything that a client can make it hold counts
// against a limits.Budget.
package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"
	"golang.org/x/time/rate"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/threads"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/sockets"
	"github.com/weirlog/weir/internal/frontend/submit"
)

const (
	// headerTimeout covers the header and the first prefetchBytes of the body.
	headerTimeout  = 10 * time.Second
	maxHeaderBytes = 8 << 10
	// prefetchBytes is how much of a body fasthttp reads before the handler runs.
	prefetchBytes = 8 << 10
	// surplusConnections is how many past the limit are told so at once.
	surplusConnections = 256

	profilePrefix = "/debug/pprof/"
)

// Options is what a Server needs beside its service. Only Page, TLS, AwaitTurn and Cores may be nil.
type Options struct {
	Budget  *limits.Budget
	Metrics *metrics.Metrics
	// Page holds the files of the status page, with index.html at its root.
	Page fs.FS
	TLS  *tls.Config
	// AwaitTurn returns when the cores have time for one more request with writes.
	AwaitTurn func()
	Cores     Cores
	Log       *slog.Logger
	// NoSockets says that the listener's connections are not the system's, which rounds need.
	NoSockets bool
}

// Server is the HTTP front end.
type Server struct {
	target submit.Target
	// A validator has svc, and an edge has validators in its place.
	svc        service.Service
	validators http.RoundTripper
	Options
	http   fasthttp.Server
	routes map[string]*route
	// prefixed serves the paths that routes does not list.
	prefixed []*route
	// rounds is empty where the system does not support it. Connections are dealt to them by turns.
	rounds    []*rounds
	dealt     atomic.Uint64
	accepts   acceptPace
	flood     flood
	newcomers newcomers
	failures  *rate.Sometimes

	// running ends at Shutdown, and with it every read that waits.
	running  context.Context
	stop     context.CancelFunc
	farewell farewell
}

// route is one path. Its handler answers, or returns the error to answer with.
type route struct {
	method, path string
	role         api.Role // empty if it needs no token
	handle       func(*fasthttp.RequestCtx) error
	// checksBearer routes leave the role to their handler, since they also serve some who have no token.
	checksBearer bool
	// writes routes fail with an api.Result rather than an api.Error.
	writes bool
	// bare routes take no parameters. The others check their own, but for those that monitors and browsers use.
	bare bool
	// probe routes are served past the connection limit too, so that a full
	// validator does not look dead.
	probe bool
}

// New returns a Server for svc, which the caller must shut down.
func New(svc service.Service, o Options) *Server {
	s := newServer(submit.ToValidator(svc), o)
	s.svc = svc
	s.startRounds(1, threads.Most())
	s.routePage()
	return s
}

// NewEdge returns a Server that passes requests on. Its metrics need no token, so they are for a private port.
func NewEdge(writes submit.Forwarder, validators http.RoundTripper, withMetrics bool, o Options) *Server {
	s := newServer(submit.ToEdge(writes), o)
	if s.validators = validators; !withMetrics {
		delete(s.routes, api.PathMetrics)
	}
	s.passOnAllButWrites()
	s.startRounds(threads.Most(), 1) // they share no signature checks, so none need wait for another
	s.routePage()
	return s
}

func newServer(target submit.Target, o Options) *Server {
	s := &Server{target: target, Options: o, routes: map[string]*route{}, failures: limits.LogPace()}
	s.running, s.stop = context.WithCancel(context.Background())
	s.farewell.open, s.farewell.begin = context.WithCancel(s.running)

	const get, post = http.MethodGet, http.MethodPost
	scrape := fasthttpadaptor.NewFastHTTPHandler(o.Metrics.Handler(o.Budget))
	for _, r := range []*route{
		{method: post, path: api.PathWrite, handle: s.write, writes: true},
		{method: post, path: api.PathWrites, handle: s.writeBatch, writes: true},
		{method: get, path: api.PathRecords, handle: s.forReaders(s.records), role: api.RoleRead, checksBearer: true},
		{method: get, path: api.PathLookup, handle: s.lookup, role: api.RoleRead},
		{method: post, path: api.PathOwnLookup, handle: s.lookupOwn, bare: true},
		{method: post, path: api.PathCheckIn, handle: s.checkIn, bare: true},
		{method: get, path: api.PathTail, handle: s.forReaders(s.tail), role: api.RoleRead, checksBearer: true},
		{method: get, path: api.PathConsumers, handle: s.consumers, role: api.RoleRead},
		{method: post, path: api.PathClaim, handle: s.claim, role: api.RoleRead, bare: true},
		{method: post, path: api.PathSave, handle: s.save, role: api.RoleRead, bare: true},
		{method: get, path: api.PathStatus, handle: s.status, role: api.RoleRead, bare: true, checksBearer: true},
		{method: get, path: api.PathOutbox, handle: s.outbox, role: api.RoleRead},
		{method: get, path: api.PathUnsettled, handle: s.unsettled, role: api.RoleRead},
		{method: get, path: api.PathInfo, handle: s.info},
		{method: get, path: api.PathMembers, handle: s.members, bare: true},
		{method: get, path: api.PathHealth, handle: s.health, probe: true},
		{method: get, path: api.PathReady, handle: s.ready, probe: true},
		{method: get, path: api.PathSpare, handle: s.spare(), probe: true},
		{method: get, path: api.PathMetrics, handle: infallible(scrape), probe: true},
		{method: post, path: api.PathAdmin, handle: s.admin, role: api.RoleBackup},
		{method: get, path: api.PathGateways, handle: s.gateways, role: api.RoleAdmin},
		{method: post, path: api.PathMatch, handle: s.matchGateways, role: api.RoleAdmin, bare: true},
		{method: post, path: api.PathForgetOutbox, handle: s.forgetOutbox, role: api.RoleAdmin, bare: true},
		{method: post, path: api.PathFetch, handle: s.fetch, role: api.RoleBackup, bare: true},
		{method: post, path: api.PathLab, handle: s.setFaults, role: api.RoleAdmin, bare: true},
	} {
		s.routes[r.path] = r
	}
	s.prefixed = []*route{
		{method: get, path: profilePrefix, handle: s.profile, role: api.RoleAdmin},
	}

	s.http = fasthttp.Server{
		Handler:      s.serve,
		ErrorHandler: s.unreadable,
		ConnState:    s.onState,
		Logger:       panicLog{o.Log},
		// The listener enforces the limit. This only has to stay out of its way.
		Concurrency:    2 * (int(o.Budget.Connections.Limit()) + surplusConnections),
		ReadBufferSize: maxHeaderBytes,
		ReadTimeout:    headerTimeout,
		WriteTimeout:   limits.SendTimeout,
		IdleTimeout:    limits.IdleTimeout,
		ExpectHandler:  invite,
		// Handlers read bodies themselves, so as to charge for bytes as they come.
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		CloseOnShutdown:              true,
		LazyRequestTime:              true,
	}
	return s
}

func (s *Server) startRounds(count, coresEach int) {
	if s.NoSockets {
		return
	}
	for range count {
		if r, err := newRounds(s, coresEach); err == nil {
			s.rounds = append(s.rounds, r)
			go r.run(s.running)
		} else if !errors.Is(err, errors.ErrUnsupported) {
			s.Log.Warn("single writes will take more of the CPU, with a goroutine for each connection", "cause", err)
		}
	}
}

// Serve answers the connections of l. It returns nil once Shutdown has been called.
func (s *Server) Serve(l net.Listener) error {
	if len(s.rounds) > 0 {
		var opening []byte
		if s.TLS == nil {
			opening = singleWrite
		}
		l = &pacedListener{Listener: sockets.Listen(l, opening), server: s}
	}
	if s.TLS != nil {
		l = limits.ListenTLS(l, s.TLS)
	}
	limited := clientListener{s.Budget.Listen(l, surplusConnections), s}
	// fasthttp forgets a Shutdown that comes before Serve.
	defer context.AfterFunc(s.farewell.open, func() { limited.Close() })()
	return s.http.Serve(limited)
}

// Shutdown stops listening, ends every tail and waits for the requests in
// progress to be answered, or for ctx to end.
func (s *Server) Shutdown(ctx context.Context) error {
	s.farewell.bid(ctx, &s.Budget.Connections)
	s.stop()
	for _, r := range s.rounds {
		select { // first, since it may still pass requests to fasthttp
		case <-r.finished:
		case <-ctx.Done():
		}
	}
	return cmp.Or(s.http.ShutdownWithContext(ctx), ctx.Err())
}

func (s *Server) serve(ctx *fasthttp.RequestCtx) {
	defer s.stateEpoch(ctx)
	if !ctx.IsPost() {
		// An answer from a cache would not be linearizable.
		ctx.Response.Header.Set(fasthttp.HeaderCacheControl, "no-store")
	}
	r := s.find(ctx.Path())
	conn(ctx).single, conn(ctx).lingers = false, false
	surplus := conn(ctx).Surplus()
	if s.farewell.closes(r != nil && r.writes) || surplus {
		ctx.SetConnectionClose()
	}
	switch {
	case r == nil:
		// Not api.NotFound, which a lookup at a mistyped URL would take for "never committed".
		s.fail(ctx, false, api.Errorf(api.Malformed, "there is no route %q", clip(ctx.Path())))
		ctx.SetStatusCode(http.StatusNotFound)
	case surplus && !r.probe:
		s.fail(ctx, r.writes, limits.ErrConnections)
		// Not 429: it is this validator that is full, and another may have room.
		if ctx.Response.StatusCode() == http.StatusTooManyRequests {
			ctx.SetStatusCode(http.StatusServiceUnavailable)
		}
	case !r.allows(ctx):
		s.fail(ctx, r.writes, api.Errorf(api.Malformed, "%s takes %s, not %s", r.path, r.method, clip(ctx.Method())))
		ctx.Response.Header.Set("Allow", r.method)
		ctx.SetStatusCode(http.StatusMethodNotAllowed)
	default:
		err := s.checkAccess(ctx, r)
		if err == nil && r.bare {
			err = newQuery(ctx).err
		}
		if err == nil {
			if r.writes && s.AwaitTurn != nil {
				s.AwaitTurn()
			}
			err = r.handle(ctx)
		}
		if err != nil {
			s.fail(ctx, r.writes, err)
		}
	}
}

// stateEpoch comes last, since a validator may get its log while a request waits. But the results of writes
// keep the epoch that took them. To a client that means another log, it would look like a recovery.
func (s *Server) stateEpoch(ctx *fasthttp.RequestCtx) {
	if len(ctx.Response.Header.Peek(api.HeaderEpoch)) == 0 && s.checkLog(&ctx.Request.Header, false) == nil {
		setEpoch(&ctx.Response, s.target.Info().Epoch)
	}
}

func setEpoch(response *fasthttp.Response, epoch uint64) {
	if epoch != 0 {
		setNumber(response, api.HeaderEpoch, epoch)
	}
}

func (s *Server) find(path []byte) *route {
	if r, ok := s.routes[string(path)]; ok {
		return r
	}
	for _, r := range s.prefixed {
		if bytes.HasPrefix(path, []byte(r.path)) {
			return r
		}
	}
	return nil
}

// allows takes HEAD for the public GET routes, which is how some monitors probe.
func (r *route) allows(ctx *fasthttp.RequestCtx) bool {
	return string(ctx.Method()) == r.method || ctx.IsHead() && r.method == http.MethodGet && r.role == ""
}

// checkAccess checks the log before the token, so that a stranger passes no judgment on
// that. The other public routes are how a client finds out whom it has reached.
func (s *Server) checkAccess(ctx *fasthttp.RequestCtx, r *route) error {
	if r.method == http.MethodPost || r.role != "" {
		if cause := s.checkLog(&ctx.Request.Header, r.writes); cause != nil {
			return cause
		}
	}
	if r.writes {
		q := newQuery(ctx, api.ParamEpoch) // a misspelt one must not turn the guard off
		epoch := q.epoch(&ctx.Request.Header)
		if q.err != nil {
			return q.err
		}
		if cause := s.target.CheckEpoch(epoch); cause != nil {
			return cause
		}
	}
	if r.role == "" || r.checksBearer {
		return nil
	}
	err := bearer.Authorize(s.svc, authorization(ctx), r.role)
	if err == nil {
		conn(ctx).Standing.Prove()
	}
	return err
}

func (s *Server) checkLog(h *fasthttp.RequestHeader, writes bool) *api.Error {
	return service.CheckLog(s.target, h.Peek(api.HeaderLog), writes)
}

func authorization(ctx *fasthttp.RequestCtx) string {
	return string(ctx.Request.Header.Peek(fasthttp.HeaderAuthorization))
}

func setNumber(response *fasthttp.Response, header string, n uint64) {
	var digits [20]byte
	response.Header.SetBytesV(header, strconv.AppendUint(digits[:0], n, 10))
}

func infallible(handle fasthttp.RequestHandler) func(*fasthttp.RequestCtx) error {
	return func(ctx *fasthttp.RequestCtx) error {
		// These routes take no body, and a library's handler would read all of one, outside the budget.
		ctx.Request.ResetBody()
		handle(ctx)
		return nil
	}
}

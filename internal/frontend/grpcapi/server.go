// Package grpcapi serves Weir's gRPC API, with health and reflection. Writes,
// results and records go between the wire and the service without passing
// through generated messages, which would cost five allocations for each.
package grpcapi

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/endpoint/congestion"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/submit"
)

const (
	callsPerConnection = 1024
	// streamWindow lets one stream carry 100 MB a second over a round trip of 30 ms,
	// although gRPC renews it only by quarters. It is fixed, since it is also memory.
	streamWindow     = 4 << 20
	connectionWindow = 16 << 20
	maxHeaderBytes   = 8 << 10
	handshakeTimeout = 10 * time.Second
	// maxReflections is small because those calls are the library's, and so
	// outside the budget.
	maxReflections = 16
)

// Options is what a Server needs beside its service.
type Options struct {
	Budget  *limits.Budget
	Metrics *metrics.Metrics
	// TLS is nil for plain text.
	TLS *tls.Config
	Log *slog.Logger
}

// Server is the gRPC front end.
type Server struct {
	target submit.Target
	// A validator has svc, and an edge has validators in its place.
	svc        service.Service
	validators Validators
	Options
	grpc        *grpc.Server
	reflections *semaphore.Weighted
	failures    *rate.Sometimes

	// running ends at Shutdown, and with it every stream.
	running context.Context
	stop    context.CancelFunc
}

// New returns a Server for svc.
func New(svc service.Service, o Options) *Server {
	return newServer(&Server{target: submit.ToValidator(svc), svc: svc, Options: o})
}

// NewEdge returns a Server that passes calls on.
func NewEdge(writes submit.Forwarder, validators Validators, o Options) *Server {
	return newServer(&Server{target: submit.ToEdge(writes), validators: validators, Options: o})
}

func newServer(s *Server) *Server {
	s.reflections, s.failures = semaphore.NewWeighted(maxReflections), limits.LogPace()
	s.running, s.stop = context.WithCancel(context.Background())
	s.grpc = grpc.NewServer(
		grpc.ForceServerCodecV2(newCodec()),
		grpc.InTapHandle(s.admit),
		grpc.ReadBufferSize(0), // see link.in
		grpc.MaxRecvMsgSize(api.MaxRequestBytes),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(callsPerConnection),
		grpc.StaticStreamWindowSize(streamWindow),
		grpc.StaticConnWindowSize(connectionWindow),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: limits.IdleTimeout, Time: time.Minute}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	)

	// The generated description would decode into generated messages. On the wire
	// a unary method is a stream of one message each way. Write claims to take
	// more, or gRPC would hold its request, uncharged, until the client says that
	// it has finished.
	s.grpc.RegisterService(&grpc.ServiceDesc{
		ServiceName: weirpb.Weir_ServiceDesc.ServiceName,
		Metadata:    weirpb.Weir_ServiceDesc.Metadata,
		Streams: []grpc.StreamDesc{
			{StreamName: "Info", Handler: s.reading((*call).info)},
			{StreamName: "Write", Handler: s.handler((*call).write), ClientStreams: true},
			{StreamName: "WriteStream", Handler: s.handler((*call).writeStream), ClientStreams: true, ServerStreams: true},
			{StreamName: "WriteInParts", Handler: s.handler((*call).writeInParts), ClientStreams: true, ServerStreams: true},
			{StreamName: "WriteOrdered", Handler: s.handler((*call).writeOrdered), ClientStreams: true},
			{StreamName: "Read", Handler: s.reading((*call).read)},
			{StreamName: "Lookup", Handler: s.reading((*call).lookup)},
			{StreamName: "LookupOwn", Handler: s.reading((*call).lookupOwn)},
			{StreamName: "CheckIn", Handler: s.reading((*call).checkIn)},
			{StreamName: "Claim", Handler: s.reading((*call).claim)},
			{StreamName: "Save", Handler: s.reading((*call).save)},
			{StreamName: "Tail", Handler: s.reading((*call).tail), ServerStreams: true},
			{StreamName: "ReadFiltered", Handler: s.reading((*call).read)},
			{StreamName: "TailFiltered", Handler: s.reading((*call).tail), ServerStreams: true},
		},
	}, nil)
	grpc_health_v1.RegisterHealthServer(s.grpc, health{server: s})
	reflection.Register(s.grpc)
	return s
}

// Serve answers the connections of l, which must not be a TLS listener. It
// returns nil once Shutdown has been called.
func (s *Server) Serve(l net.Listener) error {
	l = congestion.Listener{Listener: l}
	// TLS goes beneath the links rather than into gRPC, as they read its frames.
	if s.TLS != nil {
		config := s.TLS.Clone()
		config.NextProtos = []string{"h2"}
		l = limits.ListenTLS(l, config)
	}
	err := s.grpc.Serve(linkListener{s.Budget.ListenGRPC(l), s.Budget, s.running})
	if errors.Is(err, grpc.ErrServerStopped) {
		return nil
	}
	return err
}

// Shutdown stops listening, ends every stream once its accepted writes are
// answered, and waits for that or for ctx to end.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop()
	defer context.AfterFunc(ctx, s.grpc.Stop)()
	s.grpc.GracefulStop()
	return ctx.Err()
}

// admit counts a call before any memory is spent on it, and until all of that is free.
// A client that does not read its answer keeps a call going after its handler has returned.
func (s *Server) admit(ctx context.Context, info *tap.Info) (context.Context, error) {
	link := linkOf(ctx)
	if !s.Budget.TakeCall(link.strangersCalls()) {
		return nil, weirpb.FromError(limits.ErrCalls)
	}
	reflects := strings.Contains(info.FullMethodName, "grpc.reflection.")
	if reflects && !s.reflections.TryAcquire(1) {
		s.Budget.Calls.Give(1)
		return nil, status.Errorf(codes.ResourceExhausted, "%d reflection calls are in progress", maxReflections)
	}
	end := func() {
		if s.Budget.Calls.Give(1); reflects {
			s.reflections.Release(1)
		}
	}
	metered := link.begin(end)
	if metered == nil {
		end()
		return nil, status.Error(codes.Unavailable, "the connection is closing")
	}
	return context.WithValue(ctx, meteredKey{}, metered), nil
}

// meteredKey is how a call finds its stream in the meter.
type meteredKey struct{}

package grpcapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/metrics"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// testServer is a Server on a real socket, over a fake service. When the test ends,
// the whole budget must have been given back.
type testServer struct {
	t testing.TB
	*Server
	fake *servicetest.Fake
	addr string
}

type setup struct {
	limits   config.Limits
	tls      *tls.Config
	onSubmit func()
}

func open(t testing.TB, s setup) *testServer {
	d := &testServer{t: t, fake: servicetest.New()}
	d.fake.OnSubmit = s.onSubmit
	budget := limits.New(config.Limits{
		Connections: cmp.Or(s.limits.Connections, 1000), BufferedBytes: 64 << 20, Readers: cmp.Or(s.limits.Readers, 1000),
	})
	d.Server = New(d.fake, Options{Budget: budget, Metrics: metrics.New(d.fake), TLS: s.tls, Log: slog.Default()})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	d.addr = listener.Addr().String()
	served := make(chan error)
	go func() { served <- d.Serve(listener) }()
	t.Cleanup(func() {
		check(t, d.Shutdown(context.Background()))
		check(t, <-served)
		servicetest.CheckReturned(t, budget)
	})
	return d
}

func (d *testServer) dial(options ...grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient(d.addr, append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(weirpb.MaxResponseBytes)),
	}, options...)...)
	check(d.t, err)
	d.t.Cleanup(func() { conn.Close() })
	return conn
}

func (d *testServer) client(options ...grpc.DialOption) weirpb.WeirClient {
	return weirpb.NewWeirClient(d.dial(options...))
}

func (d *testServer) openStream(options ...grpc.DialOption) weirpb.Weir_WriteStreamClient {
	stream, err := d.client(options...).WriteStream(d.t.Context())
	check(d.t, err)
	return stream
}

func (d *testServer) withToken(token string) context.Context {
	return metadata.AppendToOutgoingContext(d.t.Context(), "authorization", "Bearer "+token)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkFailure(t *testing.T, err error, code codes.Code, reason api.Reason) api.Error {
	t.Helper()
	cause, ok := errors.AsType[*api.Error](weirpb.APIError(err))
	if status.Code(err) != code || !ok || cause.Reason != reason {
		t.Fatalf("got %v, want %v with the reason %s", err, code, reason)
	}
	return *cause
}

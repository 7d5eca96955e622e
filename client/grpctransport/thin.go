package grpctransport

import (
	"context"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"github.com/weirlog/weir/internal/endpoint"
)

// On a thin line one message can outlast the client's timeout, and gRPC shows nothing of its progress.

// arrivals gives more time to the calls whose answers are arriving on a connection.
// Their frames take turns, so bytes for any of them are progress for all.
type arrivals struct {
	mu    sync.Mutex
	calls []*context.Context
	since int
}

// during runs receive, and renews the patience of ctx while bytes arrive.
func (a *arrivals) during(ctx context.Context, receive func() error) error {
	a.mu.Lock()
	a.calls = append(a.calls, &ctx)
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.calls = slices.DeleteFunc(a.calls, func(call *context.Context) bool { return call == &ctx })
	}()
	return receive()
}

func (a *arrivals) count(n int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.since += n; a.since >= endpoint.ProgressBytes {
		a.since = 0
		for _, call := range a.calls {
			endpoint.Renew(*call)
		}
	}
}

type countedConn struct {
	net.Conn
	arrivals *arrivals
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.arrivals.count(n)
	return n, err
}

// fetch is a unary call whose answer may be large. It gets more time only once that has
// begun, or other traffic would keep a call waiting that the validator never answers.
func (t *transport) fetch(ctx context.Context, method string, request, answer any, options ...grpc.CallOption) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := t.conn.NewStream(ctx, &grpc.StreamDesc{}, method, options...)
	if err != nil {
		return err
	}
	if err := stream.SendMsg(request); err != nil {
		return err
	}
	_, _ = stream.Header() // RecvMsg reports why there is none
	return t.conn.arrivals.during(ctx, func() error { return stream.RecvMsg(answer) })
}

// uploading has Info use the spare connection until done is called.
// The client may ask whether the validator is there, which must not wait behind the upload.
func (t *transport) uploading() (done func()) {
	t.uploads.Add(1)
	return func() { t.uploads.Add(-1) }
}

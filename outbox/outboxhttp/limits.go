package outboxhttp

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
)

const (
	maxCallers = 4096
	// maxBufferedBytes bounds the large payloads in memory. Small ones are always taken.
	maxBufferedBytes = 64 << 20
)

var (
	errCallers = api.Errorf(api.OverCapacity, "the outbox has all the connections that it allows")
	errBytes   = api.Errorf(api.OverCapacity, "the outbox holds all the bytes of requests that it allows")
)

// callers gives the outbox a validator's limits on connections.
type callers struct{ *limits.Listener }

func (l callers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return caller{conn.(*limits.Conn), new(atomic.Bool), new(atomic.Bool)}, nil
}

type caller struct {
	*limits.Conn
	// trusted is set once checkUser has passed.
	trusted *atomic.Bool
	// cut is whether the last read ran out of time, or met the end.
	cut *atomic.Bool
}

func (c caller) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.cut.Store(err != nil)
	return n, err
}

// Write gives up on a caller that does not read. The server's own timeout would count the wait for a commit too.
func (c caller) Write(p []byte) (int, error) {
	// net/http takes the half line before a cut for a bad header, and its 400 would end the caller's repeats.
	// The handler's answers are JSON, and go to a caller that has closed its half too.
	if c.cut.Load() && bytes.HasPrefix(p, []byte("HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain")) {
		return 0, io.ErrUnexpectedEOF
	}
	_ = c.SetWriteDeadline(time.Now().Add(limits.SendTimeout)) // a closed connection fails below
	return c.Conn.Write(p)
}

type callerKey struct{}

func withCaller(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, callerKey{}, conn)
}

// turnedAway reports whether the request's connection came past the limit, and if so makes it the last.
func turnedAway(w http.ResponseWriter, r *http.Request) bool {
	c, limited := r.Context().Value(callerKey{}).(caller)
	if !limited || !c.Surplus() {
		return false
	}
	c.Linger()
	w.Header().Set("Connection", "close")
	return true
}

// leasedBody charges for a body as it comes, so that one that is only announced costs nothing.
type leasedBody struct {
	io.Reader
	lease *limits.Lease
}

func (b leasedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if !b.lease.Grow(n) {
		return 0, errBytes
	}
	return n, err
}

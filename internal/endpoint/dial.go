package endpoint

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
)

// ErrNotHTTP marks a port that has answered plain HTTP in another protocol.
var ErrNotHTTP = errors.New("the answer is not HTTP")

// Dial has the form of net.Dialer's DialContext, for which nil stands.
type Dial func(ctx context.Context, network, address string) (net.Conn, error)

func (dial Dial) checked(ctx context.Context, network, address string) (net.Conn, error) {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &checkedConn{Conn: conn}, nil
}

// checkedConn looks at the first byte each way, since net/http has no type for ErrNotHTTP.
type checkedConn struct {
	net.Conn
	wrote, heard bool
	// wrapped means that this end has begun with no HTTP method, but with TLS or SOCKS.
	wrapped atomic.Bool
}

func (c *checkedConn) Write(p []byte) (int, error) {
	if !c.wrote && len(p) > 0 {
		c.wrote = true
		c.wrapped.Store(p[0] < 'A')
	}
	return c.Conn.Write(p)
}

func (c *checkedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.heard && n > 0 {
		if c.heard = true; p[0] != 'H' && !c.wrapped.Load() {
			return 0, ErrNotHTTP
		}
	}
	return n, err
}

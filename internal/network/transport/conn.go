package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/weirlog/weir/internal/endpoint/congestion"
	"github.com/weirlog/weir/internal/network/pki"
)

// conn is one lane's TLS connection.
type conn struct {
	tls    *tls.Conn
	socket *socket
	// keep frees the connection from its handshake's context.
	keep func()
}

// pending is a connection that closes when its handshake's context ends, unless it has been kept.
type pending struct {
	conn    net.Conn
	settled sync.Once
}

func newPending(ctx context.Context, c net.Conn) *pending {
	p := &pending{conn: c}
	context.AfterFunc(ctx, p.close)
	return p
}

// close returns only once the descriptor is free, or has been kept.
func (p *pending) close() { p.settled.Do(func() { p.conn.Close() }) }

func (p *pending) keep() { p.settled.Do(func() {}) }

// secure completes TLS, as tls.Client or tls.Server, and returns the peer's name.
func (t *Transport[M]) secure(ctx context.Context, p *pending, side func(net.Conn, *tls.Config) *tls.Conn) (*conn, string, error) {
	prepared, err := t.options.Network.Prepare(p.conn)
	if err != nil {
		return nil, "", err
	}
	capped := cappedConn{prepared, &t.faults}
	s := &socket{cappedConn: capped, in: capped}
	c := &conn{tls: side(s, t.tls), socket: s, keep: p.keep}
	if err := c.tls.HandshakeContext(ctx); err != nil {
		return nil, "", err
	}
	congestion.AvoidPauses(p.conn)
	name, err := pki.PeerName(c.tls.ConnectionState().PeerCertificates[0])
	return c, name, err
}

func (c *conn) Read(p []byte) (int, error) { return c.tls.Read(p) }

// Write sends all of p before it returns.
func (c *conn) Write(p []byte) (int, error) {
	n, err := c.tls.Write(p)
	if err != nil {
		return n, err
	}
	return n, c.socket.flush()
}

// isHangUp reports whether err only says that one end went away, as a port
// check does, or a dialler that no longer needs its connections.
func isHangUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || errors.Is(err, context.Canceled) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

package limits

import (
	"container/list"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"github.com/weirlog/weir/internal/config"
)

const (
	// mostUnexplainedBytes is how much a client may send that gives no plain text: a hello and the largest record, to which
	// TLS 1.3 may pad even the end of a handshake.
	// Left alone, crypto/tls gathers a handshake message of up to 256 KiB, even after the handshake.
	mostUnexplainedBytes = 24 << 10
	// mostHandshakes bounds a port's connections that have yet to send plain text, each of which may take ten times what a resting one does.
	mostHandshakes = config.DefaultConnections
)

var errUnexplained = errors.New("the client sent more TLS than its text accounts for")

// ListenTLS is tls.NewListener with bounds on what TLS holds. It goes directly under a Listener.
func ListenTLS(l net.Listener, secure *tls.Config) net.Listener {
	return tls.NewListener(&guardListener{Listener: l, most: mostHandshakes}, secure)
}

type guardListener struct {
	net.Listener
	most int

	mu sync.Mutex
	// shaking has the sockets that have yet to give plain text, oldest first.
	shaking list.List
}

// Accept makes room by ending the oldest handshake, so that stalled ones keep nobody out.
func (l *guardListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shaking.Len() >= l.most {
		oldest := l.shaking.Remove(l.shaking.Front()).(*guarded)
		oldest.place = nil
		oldest.Conn.Close()
	}
	g := &guarded{Conn: c, listener: l}
	g.place = l.shaking.PushBack(g)
	return g, nil
}

// guarded is the socket under a client's TLS.
type guarded struct {
	net.Conn
	listener *guardListener
	place    *list.Element // in shaking, under its lock
	// unexplained counts the bytes since the handshake, or the last plain text.
	unexplained int
	shaken      bool
}

// shake gives the first text an allowance of its own, once the handshake has succeeded.
func (g *guarded) shake(secured *tls.Conn) error {
	if g.shaken {
		return nil
	}
	if err := secured.Handshake(); err != nil { //nolint:noctx // the connection's deadline ends it
		return err
	}
	g.shaken, g.unexplained = true, 0
	return nil
}

func (g *guarded) Read(p []byte) (int, error) {
	room := mostUnexplainedBytes - g.unexplained
	if room == 0 {
		return 0, errUnexplained
	}
	n, err := g.Conn.Read(p[:min(len(p), room)])
	g.unexplained += n
	return n, err
}

// endHandshake reports whether the socket still had its place.
func (g *guarded) endHandshake() (placed bool) {
	g.listener.mu.Lock()
	defer g.listener.mu.Unlock()
	if placed = g.place != nil; placed {
		g.listener.shaking.Remove(g.place)
		g.place = nil
	}
	return placed
}

func (g *guarded) Close() error {
	g.endHandshake()
	return g.Conn.Close()
}

// guardOf returns nil unless c is from ListenTLS.
func guardOf(c net.Conn) (g *guarded) {
	if secured, ok := c.(*tls.Conn); ok {
		g, _ = secured.NetConn().(*guarded)
	}
	return g
}

package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/sockets"
)

// linger is how long a connection keeps fasthttp's buffers after a single write that the rounds do not serve.
// One stall makes clients open hundreds of connections, which then lie idle for minutes.
const linger = 2 * time.Second

// client is one connection. It starts with fasthttp, which gives it a goroutine. It moves to
// the rounds if it begins with a single write, after a plain one, or once it has lingered
// after another. It moves back for any other request.
type client struct {
	*limits.Conn
	socket *sockets.Socket // nil if it cannot move
	// unread is what one side has read of a request, and left to the other.
	unread []byte
	// single is whether its last request was one for the rounds, and idle whether that has been answered.
	single, idle bool
	// lingers is whether its last request was any single write.
	lingers bool
	// broken is whether its last read failed, which fasthttp's errors do not always tell from bad syntax.
	broken bool
	// moving is set from when it tells fasthttp that it has ended until fasthttp has let go.
	moving atomic.Bool

	roundState
}

func conn(ctx *fasthttp.RequestCtx) *client { return ctx.Conn().(*client) }

type clientListener struct {
	*limits.Listener
	server *Server
}

// Accept keeps from fasthttp the connections that come detached, with a single write.
func (l clientListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &client{Conn: accepted.(*limits.Conn)}
		switch c.socket, _ = c.Socket().(*sockets.Socket); {
		case c.socket == nil || !c.socket.Detached():
			return c, nil
		case c.Surplus():
			_ = c.socket.Attach(time.Time{}) // its first read reports a failure
			return c, nil
		}
		l.server.deal(c)
	}
}

func (c *client) Read(p []byte) (int, error) {
	if len(c.unread) > 0 {
		n := copy(p, c.unread)
		if c.unread = c.unread[n:]; len(c.unread) == 0 {
			c.unread = nil
		}
		return n, nil
	}
	if c.idle && c.single && c.socket != nil { // so fasthttp holds none of its bytes, either way
		c.moving.Store(true)
		return 0, io.EOF
	}
	lingers := c.idle && c.lingers && c.socket != nil
	if lingers {
		_ = c.SetReadDeadline(time.Now().Add(linger)) // the read reports a closed connection
	}
	if c.idle && c.socket != nil { // fasthttp starts a request's time only at the end of its first TLS record
		c.socket.LimitOnceHeard(headerTimeout)
		defer c.socket.LimitOnceHeard(0)
	}
	first := !c.Heard()
	n, err := c.Conn.Read(p)
	if lingers && errors.Is(err, os.ErrDeadlineExceeded) && c.socket.Unheard() {
		c.moving.Store(true)
		return 0, io.EOF
	}
	c.broken = err != nil
	if first && err == nil && c.socket != nil && !c.Surplus() && bytes.HasPrefix(p[:n], singleWrite) {
		// In a rush connections come by the thousand, and each would hold its buffers until a commit.
		c.unread = bytes.Clone(p[:n])
		c.moving.Store(true)
		return 0, io.EOF
	}
	return n, err
}

var singleWrite = []byte("POST " + api.PathWrite + " HTTP/1.1\r\n")

func (c *client) Close() error {
	if c.moving.Load() {
		return nil
	}
	return c.Conn.Close()
}

// onState follows fasthttp's work on a connection, on that connection's goroutine.
func (s *Server) onState(nc net.Conn, state fasthttp.ConnState) {
	c := nc.(*client)
	c.idle = state == fasthttp.StateIdle
	if state == fasthttp.StateClosed && c.moving.Swap(false) {
		s.toRounds(c)
	}
}

func (s *Server) deal(c *client) { s.rounds[s.dealt.Add(1)%uint64(len(s.rounds))].add(c) }

func (s *Server) toRounds(c *client) {
	c.single, c.lingers = false, false
	switch {
	case c.socket.Detach() == nil:
		s.deal(c)
	case len(c.unread) > 0: // the process is out of descriptors
		_ = s.http.ServeConn(c)
	default:
		c.Close() // as an idle connection may at any time
	}
}

// fromRounds takes back a connection that has a request for fasthttp, or has not read its answer.
func (s *Server) fromRounds(c *client) {
	switch {
	case c.socket.Attach(time.Now().Add(limits.SendTimeout)) != nil:
		c.Close()
	case len(c.unread) == 0:
		s.toRounds(c)
	default:
		_ = s.http.ServeConn(c) // the client has had any error, and the connection is closed
	}
}

package transport

import (
	"context"
	"net"
	"time"

	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/network/rawconn"
)

// DeadAfter is how long the other host may acknowledge nothing before a connection is given up.
const DeadAfter = 5 * time.Second

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 3}

// Network makes the connections of links.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
	// Prepare takes over one of those connections, and has it fail after DeadAfter.
	Prepare(net.Conn) (Conn, error)
}

// Conn is a connection on which at most one read and one write run at a time.
type Conn interface {
	net.Conn
	// WriteSome writes as much as it can without waiting, which may be nothing.
	WriteSome(p []byte) (int, error)
}

// tcp is the host's Network.
type tcp struct{}

func (tcp) Listen(address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAliveConfig: keepAlive}).Listen(context.Background(), "tcp", address)
}

func (tcp) Dial(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{KeepAliveConfig: keepAlive}).DialContext(ctx, "tcp", address)
}

func (tcp) Prepare(c net.Conn) (Conn, error) {
	socket := c.(*net.TCPConn)
	// Keep-alive probes cover only an idle connection.
	return rawconn.Wrap(socket), endpoint.LimitResending(socket, DeadAfter)
}

package grpctransport

import (
	"context"
	"net"
	"net/netip"
	"strconv"

	"google.golang.org/grpc"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
)

func (t *transport) String() string { return t.conn.Target() }

// Host leaves to gRPC a target that names a resolver, such as unix:PATH.
func (t *transport) Host() string {
	_, port, _ := net.SplitHostPort(t.conn.Target())
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return ""
	}
	return endpoint.DirectHost("https://" + t.conn.Target())
}

func (t *transport) At(address netip.Addr, _ int) (client.Transport, error) {
	pinned := grpc.WithContextDialer(func(ctx context.Context, hostPort string) (net.Conn, error) {
		return endpoint.DialAt(ctx, address, hostPort)
	})
	// A dialer of the caller's comes later, and so wins.
	return newTransport("passthrough:///"+t.conn.Target(), t.security, t.token, append([]grpc.DialOption{pinned}, t.options...)...)
}

package grpctransport

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/endpoint/congestion"
)

// pings close a connection that has fallen silent, as when a firewall has forgotten it. A request that
// times out does not. Ten seconds is the least that gRPC allows. A ping waits behind what is being
// uploaded, so its timeout covers the largest write at 50 kbit/s.
var pings = keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 35 * time.Second, PermitWithoutStream: true}

// unacknowledgedFor is how long TCP may resend a packet, such as a ping's. Unlike the
// ping's timeout, it tells a dead line from a slow one.
const unacknowledgedFor = 5 * time.Second

// watchful sets unacknowledgedFor at the handshake, since gRPC overwrites what a dialer sets.
// It also counts what arrives.
type watchful struct {
	credentials.TransportCredentials
	arrivals *arrivals
}

func (w watchful) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if err := endpoint.LimitResending(tcp, unacknowledgedFor); err != nil {
			return nil, nil, err
		}
	}
	congestion.AvoidPauses(conn)
	return w.TransportCredentials.ClientHandshake(ctx, authority, countedConn{conn, w.arrivals})
}

func (w watchful) Clone() credentials.TransportCredentials {
	return watchful{w.TransportCredentials.Clone(), w.arrivals}
}

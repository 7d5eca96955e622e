// Package congestion keeps BBR off busy connections that lose no packets.
//
// Every ten seconds, BBR holds a connection to four packets in flight for 200 ms. The log passes
// over dozens of connections and is needed in order, so one of them would nearly always hold it up.
// See journal/pauses-of-bbr.md.
package congestion

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
)

const (
	lookEvery = time.Second
	// A line is lossy from when so many looks in a row have found losses, until so many have found none.
	lossyLooks, cleanLooks = 3, 30
	// Losses do no harm while the window has room for so many times what is sent.
	ampleRoom = 3
)

// line follows a connection's losses. Steady ones slow Cubic far more than BBR's pauses do.
type line struct {
	lossy    bool
	last     sample
	contrary int // looks in a row that disagree with lossy
}

type sample struct {
	// These count from the connection's start.
	lostPackets uint32
	sentBytes   uint64
	// room is the bytes that its present window could carry between two looks.
	room float64
}

// look reports whether lossy has changed.
func (l *line) look(s sample) (changed bool) {
	losing := int32(s.lostPackets-l.last.lostPackets) > 0
	slowed := losing && s.room < ampleRoom*float64(s.sentBytes-l.last.sentBytes)
	if l.last, l.contrary = s, l.contrary+1; losing == l.lossy {
		l.contrary = 0
	}
	if changed = l.lossy && l.contrary >= cleanLooks || slowed && l.contrary >= lossyLooks; changed {
		l.lossy, l.contrary = losing, 0
	}
	return changed
}

// Credentials calls AvoidPauses for each connection of a gRPC client. A dialer could too, but would turn its proxies off.
type Credentials struct {
	credentials.TransportCredentials
}

// ClientHandshake implements credentials.TransportCredentials.
func (c Credentials) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	AvoidPauses(conn)
	return c.TransportCredentials.ClientHandshake(ctx, authority, conn)
}

// Clone implements credentials.TransportCredentials.
func (c Credentials) Clone() credentials.TransportCredentials {
	return Credentials{c.TransportCredentials.Clone()}
}

// Listener calls AvoidPauses for each connection that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		AvoidPauses(conn)
	}
	return conn, err
}

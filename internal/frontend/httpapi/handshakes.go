package httpapi

import (
	"net"
	"time"
)

const (
	// The rounds are behind once a request has waited so long, and count as such for as long again.
	behindAfter = 50 * time.Millisecond
	// handshakeEvery is some twenty times what a TLS handshake takes of a core.
	handshakeEvery = 6 * time.Millisecond
)

// pacedListener accepts few connections while the rounds are behind. A client that gives up connects
// again, which costs as much as fifteen writes, so an overload would otherwise feed itself.
type pacedListener struct {
	net.Listener
	server *Server
}

func (l pacedListener) Accept() (net.Conn, error) {
	if at := l.server.behindAt.Load(); at != nil && time.Since(*at) < behindAfter {
		time.Sleep(handshakeEvery / time.Duration(len(l.server.rounds)))
	}
	return l.Listener.Accept()
}

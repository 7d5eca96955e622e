package httpapi

import (
	"net"
	"sync/atomic"
	"time"
)

const (
	// The rounds are behind once a request has waited so long, and count as such for as long again.
	behindAfter = 50 * time.Millisecond
	// handshakeEvery is some twenty times what a TLS handshake takes of a core.
	handshakeEvery = 6 * time.Millisecond
)

// acceptPace lets few connections in while the rounds are behind. A client that gives up connects
// again, which with TLS costs as much as fifteen writes, so an overload would otherwise feed itself.
type acceptPace struct{ latest atomic.Pointer[slowdown] }

type slowdown struct {
	until time.Time
	gap   time.Duration
}

func (p *acceptPace) slow(now time.Time, lasts, gap time.Duration) {
	p.latest.Store(&slowdown{now.Add(lasts), gap})
}

type pacedListener struct {
	net.Listener
	pace *acceptPace
	// yield, unless nil, comes before each connection. Otherwise thousands of handshakes get ahead of the rounds.
	yield func()
	// next may lag the clock by a little, since a sleep often lasts longer than a gap.
	next time.Time
}

func (l *pacedListener) Accept() (net.Conn, error) {
	if s := l.pace.latest.Load(); s != nil && time.Now().Before(s.until) {
		l.next = time.Now().Add(max(time.Until(l.next), -shortestPause) + s.gap)
		time.Sleep(time.Until(l.next))
	}
	if l.yield != nil {
		l.yield()
	}
	return l.Listener.Accept()
}

func (s *Server) isTLSEdge() bool { return s.TLS != nil && s.validators != nil }

package httpapi

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/frontend/sockets"
)

const (
	// The rounds are behind once a request has waited so long, and count as such for as long again.
	behindAfter = 50 * time.Millisecond
	// handshakeEvery is some twenty times what a TLS handshake takes of a core.
	handshakeEvery = 6 * time.Millisecond
)

// acceptPace lets few connections in while the rounds are behind. A client that gives up connects again, which
// with TLS costs as much as fifteen writes, so an overload would otherwise feed itself.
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
	server *Server
	// next may lag the clock by a little, since a sleep often lasts longer than a gap.
	next time.Time
}

// Accept closes the connections that were reset while they waited, and the pace does not count those.
// A flood of genuine writes must not hold connections in the kernel, where a proxy's probes would wait behind them.
func (l *pacedListener) Accept() (net.Conn, error) {
	s := l.server
	if pace := s.accepts.latest.Load(); pace != nil && time.Now().Before(pace.until) {
		l.next = time.Now().Add(max(time.Until(l.next), -shortestPause) + pace.gap)
		time.Sleep(time.Until(l.next))
	}
	if s.isTLSEdge() && s.Cores != nil {
		s.Cores.Yield() // or thousands of handshakes get ahead of the rounds
	}
	for {
		c, err := l.Listener.Accept()
		socket, ok := c.(*sockets.Socket)
		if !ok {
			return c, err
		}
		waited := socket.Silence()
		counts := !s.newcomers.suspect() // or forgers would lower the fair rate
		if counts && s.Cores != nil {
			s.Cores.Accepted(waited)
		}
		if !socket.Reset() {
			return c, nil
		}
		if c.Close(); counts && waited > behindAfter { // a balancer's checks end so too, but at once
			s.countAnswers(1, 1)
		}
	}
}

func (s *Server) isTLSEdge() bool { return s.TLS != nil && s.validators != nil }

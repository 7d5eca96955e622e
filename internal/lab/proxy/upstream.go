package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/poll"
)

const (
	dialTimeout = 2 * time.Second
	// skipFor is how long an upstream is left alone after it took no connection.
	skipFor = 100 * time.Millisecond
	// outFor is how long one is left alone after it said that another would do better.
	outFor = time.Second
	// longWait is how long a request may wait for a connection before later ones go elsewhere.
	longWait = 100 * time.Millisecond
	// maxDials bounds one loop's dials in progress to one upstream. A dial costs
	// several requests' worth of CPU at both ends. With no bound, one stall sets
	// off thousands, which delay every answer, which calls for more.
	maxDials = 2
	maxIdle  = 2048
	// maxAbandoned bounds the connections that a stalled upstream holds for clients that have left.
	maxAbandoned = 512
)

// upstream is one loop's pool of connections to one validator. The loop reads
// idle connections too, so one that the validator closes leaves the pool at once.
type upstream struct {
	address   string
	idle      []*conn  // the last one used is used next, while it is in the CPU's cache
	waiting   []waiter // oldest first, at most one for each client
	dialing   int
	abandoned int // connections whose clients have left
	skipUntil time.Time
	outUntil  time.Time // zero while it is in the rotation
}

// waiter is a request that waits for a connection.
type waiter struct {
	client  *conn
	request []byte
	since   time.Time
}

func (u *upstream) out() bool {
	if !u.outUntil.IsZero() && time.Now().After(u.outUntil) {
		u.outUntil = time.Time{}
	}
	return !u.outUntil.IsZero()
}

// shunned reports that another upstream should have the request, if one is usable.
func (u *upstream) shunned() bool {
	return u.out() || len(u.waiting) > 0 && time.Since(u.waiting[0].since) > longWait
}

func (u *upstream) usable() bool { return !u.shunned() && time.Now().After(u.skipUntil) }

// route sends a request to the next upstream in turn that is not being skipped.
func (l *loop) route(c *conn, request []byte) {
	for range l.upstreams {
		l.turn = (l.turn + 1) % len(l.upstreams)
		u := l.upstreams[l.turn]
		if u.shunned() && slices.ContainsFunc(l.upstreams, (*upstream).usable) {
			continue
		}
		if last := len(u.idle) - 1; last >= 0 {
			b := u.idle[last]
			u.idle = u.idle[:last]
			l.forward(c, b, request)
			// Dialling a little ahead of need keeps requests from waiting for it.
			if last < maxDials {
				l.grow(u)
			}
			return
		}
		if time.Now().After(u.skipUntil) {
			u.waiting = append(u.waiting, waiter{c, slices.Clone(request), time.Now()})
			l.grow(u)
			return
		}
	}
	l.fail(c, errUnreachable)
}

func (l *loop) forward(c, b *conn, request []byte) {
	c.peer, b.peer = b, c
	l.write(b, request)
}

// release gives a free connection to the oldest waiting request, or to the pool.
func (l *loop) release(b *conn) {
	u := b.upstream
	for len(u.waiting) > 0 {
		next := u.waiting[0]
		u.waiting[0], u.waiting = waiter{}, u.waiting[1:]
		if next.client.fd >= 0 {
			l.forward(next.client, b, next.request)
			return
		}
	}
	if len(u.idle) < maxIdle {
		u.idle = append(u.idle, b)
	} else {
		l.close(b)
	}
}

func (l *loop) grow(u *upstream) {
	if u.dialing < maxDials {
		u.dialing++
		go func() { l.hand(l.dial(u, false)) }()
	}
}

// dialled takes a new connection to u, or nil if none could be made. Then the
// waiting requests, of which nothing was sent, go to other upstreams.
func (l *loop) dialled(u *upstream, b *conn, warmed bool) {
	if !warmed {
		u.dialing--
	}
	switch {
	case b == nil:
		stranded := u.waiting
		u.waiting, u.skipUntil = nil, time.Now().Add(skipFor)
		for _, w := range stranded {
			if w.client.fd >= 0 {
				l.route(w.client, w.request)
				l.takeRequests(w.client, w.client.unread)
			}
		}
	case warmed && len(u.waiting) == 0:
		u.idle = slices.Insert(u.idle, 0, b)
	default:
		if l.release(b); len(u.waiting) > 0 {
			l.grow(u)
		}
	}
}

// warm opens up to count connections, one after another.
func (l *loop) warm(u *upstream, count int) {
	for range count {
		a := l.dial(u, true)
		if a.err != nil {
			return
		}
		l.hand(a)
	}
}

// dial makes a first request on a connection that is opened ahead of need, since
// a validator soon closes one that has made none.
func (l *loop) dial(u *upstream, warmed bool) arrival {
	a := arrival{upstream: u, warmed: warmed}
	ctx, cancel := context.WithTimeout(l.ctx, dialTimeout)
	defer cancel()
	socket, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", u.address)
	if a.err = err; err != nil {
		return a
	}
	tcp := socket.(*net.TCPConn)
	defer tcp.Close()
	// A reset on close leaves no TIME_WAIT, so abandoned requests cannot use up the ports.
	if a.err = tcp.SetLinger(0); a.err == nil && warmed {
		defer context.AfterFunc(ctx, func() { tcp.Close() })()
		a.err = greet(tcp, u.address)
	}
	if a.err == nil {
		a.fd, a.err = poll.Detach(tcp)
	}
	return a
}

func greet(tcp net.Conn, host string) error {
	if _, err := fmt.Fprintf(tcp, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", api.PathHealth, host); err != nil {
		return err
	}
	answer, err := http.ReadResponse(bufio.NewReader(tcp), nil)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	_, err = io.Copy(io.Discard, answer.Body)
	return err
}

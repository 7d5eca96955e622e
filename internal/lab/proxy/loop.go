package proxy

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/lab/poll"
)

const (
	readBytes = 256 << 10
	// maxUnread bounds what a connection may send ahead of the proxy's use of it.
	maxUnread = maxHeadBytes + maxBodyBytes + readBytes

	// After dozeAfter ticks with no work, a loop waits in the poller and costs nothing.
	dozeAfter = 200
	doze      = 2 * time.Millisecond
)

// loop is one thread's share of the proxy. Only hand, dial and warm may be
// called from other goroutines.
type loop struct {
	ctx      context.Context
	poller   *poll.Poller
	arrivals chan arrival

	conns     []*conn // by descriptor
	clogged   []*conn // those with bytes unsent
	upstreams []*upstream
	turn      int
	buffer    []byte
}

// conn is a connection from a client or, with upstream set, to one.
type conn struct {
	fd       int // -1 once closed
	upstream *upstream
	// peer is the other side of the request in flight.
	peer           *conn
	unread, unsent []byte

	// The rest is a client's.
	busy      bool // from a whole request until its answer
	wantsBody bool // the request is not a HEAD
	closing   bool // once unsent has gone
	// leftAt is set if it has closed, and that upstream's answer is to be thrown away.
	leftAt *upstream

	// A trunk has calls, by tag. Each is a client for one request, on the trunk's socket.
	calls map[uint32]*conn
	trunk *conn
	tag   uint32
}

// arrival is a new connection, or the failure of a dial.
type arrival struct {
	fd       int
	upstream *upstream // nil for a client
	warmed   bool      // opened ahead of need, and not by grow
	err      error
}

func newLoop(ctx context.Context, addresses []string) (*loop, error) {
	poller, err := poll.New()
	l := &loop{ctx: ctx, poller: poller, arrivals: make(chan arrival, poll.Batch), buffer: make([]byte, readBytes)}
	for _, address := range addresses {
		l.upstreams = append(l.upstreams, &upstream{address: address})
	}
	return l, err
}

func (l *loop) hand(a arrival) {
	select {
	case l.arrivals <- a:
	case <-l.ctx.Done():
		if a.err == nil {
			unix.Close(a.fd)
		}
	}
}

func (l *loop) run() {
	defer l.closeAll()
	var ready []int
	for quiet := 0; l.ctx.Err() == nil; quiet++ {
		var wait time.Duration
		if quiet > dozeAfter {
			wait = doze
		}
		ready = l.poller.Ready(ready[:0], wait)
		if len(ready)+len(l.arrivals)+len(l.clogged) > 0 {
			quiet = 0
		}
		for _, fd := range ready {
			if c := l.conns[fd]; c != nil { // an earlier one's work may have closed it
				l.read(c)
			}
		}
		for range len(l.arrivals) {
			l.adopt(<-l.arrivals)
		}
		l.flush()
		if len(ready) < poll.Batch && wait == 0 {
			poll.Rest()
		}
	}
}

func (l *loop) closeAll() {
	for fd, c := range l.conns {
		if c != nil {
			unix.Close(fd)
		}
	}
	for range len(l.arrivals) {
		if a := <-l.arrivals; a.err == nil {
			unix.Close(a.fd)
		}
	}
	l.poller.Close()
}

func (l *loop) adopt(a arrival) {
	var c *conn
	if a.err == nil && l.poller.Add(a.fd) != nil {
		unix.Close(a.fd)
	} else if a.err == nil {
		c = &conn{fd: a.fd, upstream: a.upstream}
		l.conns = append(l.conns, make([]*conn, max(a.fd+1-len(l.conns), 0))...)
		l.conns[a.fd] = c
	}
	if a.upstream != nil {
		l.dialled(a.upstream, c, a.warmed)
	}
}

// read takes in what has arrived. A whole message, which is the usual case,
// goes on straight from the loop's buffer.
func (l *loop) read(c *conn) {
	n, err := unix.Read(c.fd, l.buffer)
	switch {
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.EINTR):
		return
	case n <= 0, len(c.unread)+n > maxUnread:
		l.drop(c, errClosed)
		return
	}
	data := l.buffer[:n]
	if len(c.unread) > 0 {
		c.unread = append(c.unread, data...)
		data = c.unread
	}
	if c.upstream != nil {
		l.takeAnswer(c, data)
	} else {
		l.takeRequests(c, data)
	}
}

// keep makes rest the bytes unread. It ends either those, or the loop's buffer.
func (c *conn) keep(rest []byte) {
	switch {
	case len(rest) == 0:
		c.unread = nil
	case len(c.unread) == 0:
		c.unread = slices.Clone(rest)
	default:
		c.unread = rest
	}
}

// write sends data, or keeps it for flush. A broken connection is left for read
// to find, so that nothing closes under the caller.
func (l *loop) write(c *conn, data []byte) {
	if len(c.unsent) == 0 {
		if data = send(c.fd, data); len(data) > 0 {
			l.clogged = append(l.clogged, c)
		}
	}
	c.unsent = append(c.unsent, data...)
}

// send returns what the socket had no room for.
func send(fd int, data []byte) (rest []byte) {
	n, err := unix.Write(fd, data)
	if err != nil && !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
		return nil
	}
	return data[max(n, 0):]
}

func (l *loop) flush() {
	clogged := l.clogged
	l.clogged = nil
	for _, c := range clogged {
		if c.fd < 0 {
			continue
		}
		if c.unsent = send(c.fd, c.unsent); len(c.unsent) > 0 {
			l.clogged = append(l.clogged, c)
			continue
		}
		c.unsent = nil
		if c.upstream == nil {
			l.takeRequests(c, c.unread)
		}
	}
}

func (l *loop) close(c *conn) {
	if c.trunk != nil {
		delete(c.trunk.calls, c.tag)
	} else {
		unix.Close(c.fd)
		l.conns[c.fd] = nil
	}
	*c = conn{fd: -1, upstream: c.upstream}
}

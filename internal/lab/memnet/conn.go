package memnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

// Conn is one end of a connection, for one reader at a time. The network's mutex guards it.
type Conn struct {
	owner   *Process
	address netip.AddrPort
	other   *Conn
	changed chan struct{}

	// arriving is what the other end has sent, and this one has yet to read.
	arriving []packet
	deadline time.Time
	closed   bool
	// unannounced means that it has closed with no word to the other end.
	unannounced bool
	// A connection that has heard nothing since silentSince fails after patience, unless that is zero.
	patience    time.Duration
	silentSince time.Time
}

// packet is bytes, or the connection's end. Its due time is zero while a cut holds it back.
type packet struct {
	bytes []byte
	end   error
	due   time.Time
}

func newConn(owner *Process, address netip.AddrPort) *Conn {
	return &Conn{owner: owner, address: address, changed: make(chan struct{}, 1)}
}

func (c *Conn) lock() (unlock func()) {
	c.owner.network.mu.Lock()
	return c.owner.network.mu.Unlock
}

// GiveUpAfter makes the connection fail once the other host has been silent for so long, as keep-alive probes do.
func (c *Conn) GiveUpAfter(patience time.Duration) {
	defer c.lock()()
	c.patience = patience
	c.review()
}

// review follows a change of the network.
func (c *Conn) review() {
	n, here, there := c.owner.network, c.owner.host, c.other.owner.host
	for i := range c.arriving {
		c.release(&c.arriving[i])
	}
	switch silent := !n.passes(here, there) || !n.passes(there, here) || c.other.unannounced; {
	case silent && c.silentSince.IsZero():
		c.silentSince = time.Now()
	case !silent && !c.timedOut(time.Now()):
		c.silentSince = time.Time{}
	}
	pause.Wake(c.changed)
}

func (c *Conn) release(p *packet) {
	if n, from := c.owner.network, c.other.owner.host; p.due.IsZero() && n.passes(from, c.owner.host) {
		p.due = time.Now().Add(n.delay(from, c.owner.host))
	}
}

func (c *Conn) givesUpAt() time.Time {
	if c.patience == 0 || c.silentSince.IsZero() {
		return time.Time{}
	}
	return c.silentSince.Add(c.patience)
}

func (c *Conn) timedOut(now time.Time) bool { return reached(c.givesUpAt(), now) }

func reached(t, now time.Time) bool { return !t.IsZero() && !now.Before(t) }

func (c *Conn) receive(p packet) {
	if c.closed {
		return
	}
	c.release(&p)
	if c.arriving = append(c.arriving, p); len(c.arriving) == 1 {
		pause.Wake(c.changed)
	}
}

func (c *Conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *Conn) Read(p []byte) (int, error) {
	for {
		n, next, err := c.take(p)
		if n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
		if next.IsZero() {
			<-c.changed
			continue
		}
		timer := time.NewTimer(time.Until(next))
		select {
		case <-c.changed:
			timer.Stop()
		case <-timer.C:
		}
	}
}

// take returns what has arrived, or else the next time at which to look, if there is one.
func (c *Conn) take(p []byte) (n int, next time.Time, err error) {
	defer c.lock()()
	now := time.Now()
	switch {
	case c.closed:
		return 0, next, c.failure("read", net.ErrClosed)
	case c.timedOut(now):
		return 0, next, c.failure("read", syscall.ETIMEDOUT)
	case reached(c.deadline, now):
		return 0, next, c.failure("read", os.ErrDeadlineExceeded)
	}
	for len(c.arriving) > 0 && n < len(p) {
		first := &c.arriving[0]
		if !reached(first.due, now) {
			next = first.due
			break
		} else if first.end != nil && n > 0 {
			break
		} else if first.end != nil {
			return 0, next, first.end
		}
		copied := copy(p[n:], first.bytes)
		if n, first.bytes = n+copied, first.bytes[copied:]; len(first.bytes) == 0 {
			c.arriving = c.arriving[1:]
		}
	}
	for _, t := range [...]time.Time{c.deadline, c.givesUpAt()} {
		if next.IsZero() || !t.IsZero() && t.Before(next) {
			next = t
		}
	}
	return n, next, nil
}

func (c *Conn) Write(p []byte) (int, error) {
	defer c.lock()()
	now := time.Now()
	switch last := len(c.arriving) - 1; {
	case c.closed:
		return 0, c.failure("write", net.ErrClosed)
	case c.timedOut(now):
		return 0, c.failure("write", syscall.ETIMEDOUT)
	case !c.other.closed:
		if len(p) > 0 {
			c.other.receive(packet{bytes: bytes.Clone(p)})
		}
	case last < 0 || c.arriving[last].end == nil:
		c.receive(packet{end: c.failure("read", syscall.ECONNRESET)})
	case reached(c.arriving[last].due, now):
		return 0, c.failure("write", syscall.EPIPE)
	}
	return len(p), nil
}

// WriteSome is Write, which never waits.
func (c *Conn) WriteSome(p []byte) (int, error) { return c.Write(p) }

// Close lets the other end read all that was written.
func (c *Conn) Close() error {
	defer c.lock()()
	c.close(false)
	return nil
}

func (c *Conn) close(unannounced bool) {
	if c.closed {
		return
	}
	if c.closed, c.unannounced, c.arriving = true, unannounced, nil; !unannounced {
		c.other.receive(packet{end: io.EOF})
	}
	pause.Wake(c.changed)
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(c.address) }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.other.LocalAddr() }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error {
	defer c.lock()()
	c.deadline = t
	pause.Wake(c.changed)
	return nil
}

// SetWriteDeadline does nothing, since no write waits.
func (c *Conn) SetWriteDeadline(time.Time) error { return nil }

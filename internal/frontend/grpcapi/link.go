package grpcapi

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/shield"
)

// sweepInterval is how often a link looks for a stall.
const sweepInterval = 5 * time.Second

const readBufferBytes = 32 << 10

// linkListener makes every connection a link.
type linkListener struct {
	net.Listener
	budget  *limits.Budget
	running context.Context
}

func (l linkListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	link := newLink(c, &l.budget.Transit)
	link.standing = &c.(*limits.Conn).Standing
	return handshaking{link, context.AfterFunc(l.running, func() { link.Close() })}, nil
}

// handshaking is a link that Shutdown closes if its handshake is not over. gRPC
// itself waits for every handshake, even when it is told to stop at once.
type handshaking struct {
	*link
	spare func() bool
}

// SetDeadline sees the handshake end, well or badly: gRPC then lifts its deadline.
func (h handshaking) SetDeadline(t time.Time) error {
	if t.IsZero() {
		h.spare()
	}
	return h.link.SetDeadline(t)
}

func (h handshaking) Close() error {
	h.spare()
	return h.link.Close()
}

// link is a connection that accounts for what gRPC's transport holds on its
// behalf. The library bounds neither the messages that no handler has taken nor
// the answers that a client leaves unread, in size across calls or in time. A
// link that overdraws its quota, or stalls either way, closes itself.
type link struct {
	net.Conn
	// in buffers for the transport, so that the meter is never ahead of it by a frame.
	in       *bufio.Reader
	standing *shield.Standing

	mu     sync.Mutex
	lease  limits.Lease
	closed bool
	sweep  *time.Timer
	meter  meter
	// unsent counts the buffers that the transport has yet to hand back.
	unsent int
	// lastSent is when it last handed one back, or first had one.
	lastSent time.Time
}

func newLink(c net.Conn, transit *limits.Quota) *link {
	l := &link{Conn: c, in: bufio.NewReaderSize(c, readBufferBytes), lease: transit.Lease(), meter: newMeter()}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep = time.AfterFunc(sweepInterval, l.closeIfStalled)
	return l
}

// linkAddr is how a call finds its link: gRPC shows it only the peer's address.
type linkAddr struct {
	net.Addr
	link *link
}

func (l *link) RemoteAddr() net.Addr { return linkAddr{l.Conn.RemoteAddr(), l} }

func linkOf(ctx context.Context) *link {
	p, _ := peer.FromContext(ctx)
	return p.Addr.(linkAddr).link
}

func (l *link) Read(p []byte) (int, error) {
	n, err := l.in.Read(p)
	if !l.measure(func(m *meter) { m.observe(p[:n]) }) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (l *link) Write(p []byte) (int, error) {
	l.measure(func(m *meter) { m.observeSent(p) }) // it can only free bytes
	return l.Conn.Write(p)
}

// begin returns the stream whose headers the transport has just read, and has onEnd
// called once nothing is held for it. If that is so already, it returns nil.
func (l *link) begin(onEnd func()) (s *stream) {
	l.measure(func(m *meter) {
		if s = m.open[m.header.stream()]; s != nil {
			s.onEnd = onEnd
		}
	})
	return s
}

// strangersCalls counts its calls in progress, unless its sender is known.
func (l *link) strangersCalls() (calls int) {
	if !l.standing.Known() {
		l.measure(func(m *meter) { calls = len(m.open) })
	}
	return calls
}

// measure charges for the change that act makes in what the meter holds. If it
// cannot, the link is closed.
func (l *link) measure(act func(*meter)) bool {
	l.mu.Lock()
	before := l.meter.held
	act(&l.meter)
	change := l.meter.held - before
	ok := !l.closed
	if ok && change < 0 {
		l.lease.Shrink(-change)
	} else if ok {
		ok = l.lease.Grow(change)
	}
	l.mu.Unlock()
	if !ok {
		l.Close()
	}
	return ok
}

// outgoingBuffer is a buffer on its way out. A small one has no charge.
type outgoingBuffer struct {
	mem.Buffer
	charge *charge
}

// outgoing takes a pooled buffer that is about to be sent.
func (l *link) outgoing(buffer *[]byte) outgoingBuffer {
	if len(*buffer) < cap(*buffer)/4 || mem.IsBelowBufferPoolingThreshold(cap(*buffer)) {
		// A small message must not pin a large buffer while it waits.
		exact := bytes.Clone(*buffer)
		limits.PutBuffer(buffer)
		if mem.IsBelowBufferPoolingThreshold(cap(exact)) {
			return outgoingBuffer{Buffer: mem.SliceBuffer(exact)}
		}
		buffer = new(exact)
	}
	c := &charge{link: l, bytes: cap(*buffer)}
	l.measure(func(m *meter) { // if this closes the link, the send reports it
		m.held += c.bytes
		if l.unsent++; l.unsent == 1 {
			l.lastSent = time.Now()
		}
	})
	return outgoingBuffer{mem.NewBuffer(buffer, c), c}
}

// charge is what one buffer costs its link. It is also the mem.BufferPool to
// which the transport hands that buffer back.
type charge struct {
	link     *link
	bytes    int
	released atomic.Bool
}

func (*charge) Get(n int) *[]byte { return new(make([]byte, n)) }

func (c *charge) Put(buffer *[]byte) {
	c.release()
	limits.PutBuffer(buffer)
}

// release ends the charge, the first time that it is called.
func (c *charge) release() {
	if c.released.Swap(true) {
		return
	}
	l := c.link
	l.measure(func(m *meter) {
		m.held -= c.bytes
		l.unsent--
		l.lastSent = time.Now()
	})
}

// closeIfStalled gives unread answers twice the time, so that a stalled tail is
// first told why it was ended.
func (l *link) closeIfStalled() {
	now := time.Now()
	l.mu.Lock()
	stalled := l.meter.begunBefore(now.Add(-limits.ReceiveTimeout)) || l.unsent > 0 && now.Sub(l.lastSent) > 2*limits.SendTimeout
	if !stalled && !l.closed {
		l.sweep.Reset(sweepInterval)
	}
	l.mu.Unlock()
	if stalled {
		l.Close()
	}
}

func (l *link) Close() error {
	l.mu.Lock()
	l.closed = true
	for id := range l.meter.open {
		l.meter.forget(id)
	}
	l.lease.Release()
	l.sweep.Stop()
	l.mu.Unlock()
	return l.Conn.Close()
}

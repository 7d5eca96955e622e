package limits

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/frontend/shield"
)

// Times that both front ends keep to.
const (
	// ReceiveTimeout is how long a request's body may take to arrive.
	ReceiveTimeout = 30 * time.Second
	// SendTimeout is how long a client may leave what it was sent unread.
	SendTimeout = 30 * time.Second
	// IdleTimeout is longer than a proxy's, so that the proxy closes first and
	// never sends a write down a connection that is being closed.
	IdleTimeout = 3 * time.Minute
	// Farewell is how long a client that is not reading may hold up a shutdown.
	Farewell = 500 * time.Millisecond
)

const (
	surplusLife = 2 * time.Second
	// surplusTurn is how long a surplus connection that is not stalled is safe from newer ones. Without it, a flood would leave none the time to be answered.
	surplusTurn   = 100 * time.Millisecond
	lingerTime    = time.Second
	acceptBackoff = 50 * time.Millisecond
	// unsentBytes is how much the kernel queues for a client that has stopped
	// reading. Unlike a small send buffer, it does not slow a distant one.
	unsentBytes = 128 << 10
)

// Listener counts its connections against a Budget.
type Listener struct {
	net.Listener
	budget  *Budget
	grpc    bool
	surplus Quota
	// latest has the surplus connections, oldest first, among some that have closed. Only Accept uses it.
	latest []*Conn
	close  func() error
}

// Listen wraps l. At the limit a stranger makes way. Failing that, it still accepts up to surplus connections,
// for a moment each, so that the server can tell them why it is turning them
// away. Any more take the place of one that is old, stalled or of a host with many, or are closed at once.
func (b *Budget) Listen(l net.Listener, surplus int) *Listener {
	GrowTable(int(b.Connections.Limit()))
	return &Listener{
		Listener: l, budget: b,
		surplus: Quota{limit: int64(min(surplus, b.maxSurplus))}, close: sync.OnceValue(l.Close),
	}
}

// ListenGRPC is Listen for connections that count against Links too. It takes no surplus.
func (b *Budget) ListenGRPC(l net.Listener) *Listener {
	limited := b.Listen(l, 0)
	limited.grpc = true
	return limited
}

// Close may be called more than once.
func (l *Listener) Close() error { return l.close() }

// Accept returns a *Conn. It is for one goroutine at a time.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		switch conn := (&Conn{Conn: c, came: time.Now()}); {
		case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
			// Running out of descriptors passes; it must not stop the server.
			time.Sleep(acceptBackoff)
		case err != nil:
			return nil, err
		case l.admit(conn):
			limitUnsent(c)
			return conn, nil
		case l.takeSurplus(hostOf(c)):
			conn.seats, conn.visit = []seat{{quota: &l.surplus}}, &visit{host: hostOf(c), expiry: time.AfterFunc(surplusLife, func() { c.Close() })}
			l.latest = append(l.latest, conn)
			readUrgentInline(c)
			return conn, nil
		default:
			c.Close()
		}
	}
}

func (l *Listener) admit(c *Conn) bool {
	b := l.budget
	if (!l.grpc || b.seat(c, &b.Links, &b.strangeLinks)) && b.seat(c, &b.Connections, &b.strangers) {
		return true
	}
	c.leaveSeats()
	return false
}

// takeSurplus keeps clients that say nothing from holding every place, which the probes need too.
func (l *Listener) takeSurplus(host string) bool {
	l.latest = slices.DeleteFunc(l.latest, func(c *Conn) bool { return c.freed.Load() })
	if l.surplus.Take(1) {
		return true
	}
	if c := l.leastDeserving(host); c != nil {
		c.Socket().Close() // closing its TLS could wait for the client
		c.free()
	}
	return l.surplus.Take(1)
}

// leastDeserving returns the surplus connection that makes way for one from a host, or nil.
func (l *Listener) leastDeserving(host string) *Conn {
	if len(l.latest) == 0 {
		return nil
	}
	oldest, lead := l.latest[0], 0
	if time.Since(oldest.came) >= surplusTurn {
		return oldest
	}
	for i, c := range l.latest {
		// A probe's first bytes come just behind its connection, so the newer half may be about to speak.
		if i < len(l.latest)/2 && c.isStalled() {
			return c
		}
		switch c.visit.host {
		case host:
			lead--
		case oldest.visit.host:
			lead++
		}
	}
	if lead > 1 {
		return oldest
	}
	return nil
}

// isStalled reports whether a surplus connection has said nothing, or its server waits for it to say more.
func (c *Conn) isStalled() bool {
	v := c.visit
	taken, awaited := v.taken.Load(), v.awaited.Load() // in this order, so that a Read which has just ended does not count
	if v.spoke && !awaited {
		return false
	}
	received, known := bytesReceived(c.Conn)
	if v.spoke = !known || received > 0; !v.spoke {
		return true
	} else if _, secured := c.Conn.(*tls.Conn); secured || !known {
		return awaited && !hasUnread(c.Conn)
	}
	return awaited && received == taken // an empty socket is no sign, since a Read may be about to return its bytes
}

func hasUnread(c net.Conn) (has bool) {
	withSocket(c, func(fd int) {
		var first [1]byte
		n, _, _ := unix.Recvfrom(fd, first[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
		has = n > 0
	})
	return has
}

func hostOf(c net.Conn) string {
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String()) // those with no port count as one
	return host
}

// limitUnsent is an economy, so a socket that lacks the option is left alone.
func limitUnsent(c net.Conn) {
	withSocket(c, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes) })
}

// readUrgentInline keeps a client from sending bytes that no Read returns, with which it would never look stalled.
func readUrgentInline(c net.Conn) {
	withSocket(c, func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1) })
}

// socketOf returns c without its TLS.
func socketOf(c net.Conn) net.Conn {
	if g := guardOf(c); g != nil {
		return g.Conn
	}
	if secured, ok := c.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return c
}

// withSocket calls use with the descriptor under c, if c is an open socket.
func withSocket(c net.Conn, use func(fd int)) {
	tcp, ok := socketOf(c).(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

// Conn is a client's connection. Closing it frees its place.
type Conn struct {
	net.Conn
	Standing shield.Standing

	came                                    time.Time
	seats                                   []seat
	visit                                   *visit     // nil unless it is surplus
	reading                                 sync.Mutex // for the guard of TLS, since a lingering Close reads beside the server
	heard, linger, dismissed, closed, freed atomic.Bool
}

// visit is the short stay of a surplus connection.
type visit struct {
	host    string
	expiry  *time.Timer
	spoke   bool          // as far as Accept knows
	awaited atomic.Bool   // during a Read
	taken   atomic.Uint64 // by the Reads that have ended
}

func (c *Conn) Read(p []byte) (n int, err error) {
	if c.dismissed.Load() {
		return 0, io.EOF
	}
	g := guardOf(c.Conn)
	if g != nil {
		c.reading.Lock()
		defer c.reading.Unlock()
	}
	if c.Surplus() {
		c.visit.awaited.Store(true)
		defer func() {
			c.visit.awaited.Store(false)
			c.visit.taken.Add(uint64(n))
		}()
	}
	if g != nil {
		if err := g.shake(c.Conn.(*tls.Conn)); err != nil {
			return 0, err
		}
	}
	n, err = c.Conn.Read(p)
	if g != nil && n > 0 {
		if g.unexplained = 0; !c.Heard() && !g.endHandshake() {
			return 0, net.ErrClosed
		}
	}
	if n > 0 && !c.Heard() {
		c.heard.Store(true)
	}
	return n, err
}

// Socket returns the connection that lies under any TLS.
func (c *Conn) Socket() net.Conn { return socketOf(c.Conn) }

// Heard reports whether the client has sent anything.
func (c *Conn) Heard() bool { return c.heard.Load() }

// Surplus reports whether c came past the limit, and is to be turned away.
func (c *Conn) Surplus() bool { return c.visit != nil }

// Linger makes Close first discard what the client is still sending. Closing a
// socket with unread bytes resets it, which can destroy the last answer.
func (c *Conn) Linger() { c.linger.Store(true) }

// Close may be called more than once.
func (c *Conn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	defer c.free()
	if c.linger.Load() && c.SetReadDeadline(time.Now().Add(lingerTime)) == nil {
		_, _ = io.Copy(io.Discard, c) // ends when the client closes, or at the deadline
	}
	if c.Surplus() {
		c.visit.expiry.Stop()
	}
	return c.Conn.Close()
}

func (c *Conn) free() {
	if !c.freed.Swap(true) {
		c.leaveSeats()
	}
}

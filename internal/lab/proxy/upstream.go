package proxy

import (
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	dialTimeout = 2 * time.Second
	// skipFor is how long an upstream is left alone after it took no connection.
	skipFor = 100 * time.Millisecond
	maxIdle = 4096
)

// upstream is one validator and the pool of connections to it.
type upstream struct {
	address string

	mu        sync.Mutex
	idle      []*backend // most recently used last
	skipUntil time.Time
}

// backend is one connection to an upstream. Its goroutine reads even while it is
// idle, so a connection that the upstream closes leaves the pool at once.
type backend struct {
	upstream *upstream
	conn     net.Conn

	// These are guarded by upstream.mu.
	client    *client // whose answer is awaited, if anyone's
	abandoned bool
}

// take returns a connection that now serves c, or nil if none can be had.
func (u *upstream) take(s *server, c *client) *backend {
	u.mu.Lock()
	if last := len(u.idle) - 1; last >= 0 {
		b := u.idle[last]
		u.idle, b.client = u.idle[:last], c
		u.mu.Unlock()
		return b
	}
	skip := time.Now().Before(u.skipUntil)
	u.mu.Unlock()
	if skip {
		return nil
	}
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(s.ctx, "tcp", u.address)
	if err != nil {
		u.mu.Lock()
		u.skipUntil = time.Now().Add(skipFor)
		u.mu.Unlock()
		return nil
	}
	b := &backend{upstream: u, conn: conn, client: c}
	s.run(conn, b.relay)
	return b
}

// relay passes answers on until the connection ends.
func (b *backend) relay() {
	answers := reader{from: b.conn}
	for {
		message, closes, err := b.next(&answers)
		if err != nil {
			if c, _ := b.finish(false); c != nil {
				c.answer(failure(http.StatusBadGateway, "upstream: "+err.Error()), !c.wantsBody)
			}
			return
		}
		c, pooled := b.finish(!closes)
		c.answer(message, closes)
		if !pooled {
			return
		}
	}
}

// next reads the final answer to the request in flight.
func (b *backend) next(answers *reader) (message []byte, closes bool, err error) {
	for {
		h, err := answers.head()
		if err != nil {
			return nil, false, err
		}
		b.upstream.mu.Lock()
		c := b.client
		b.upstream.mu.Unlock()
		interim := h.hasStatus("1")
		switch {
		case c == nil:
			return nil, false, errors.New("an answer to no request")
		case interim || !c.wantsBody || h.hasStatus("204") || h.hasStatus("304"):
			h.length = 0
		case h.length < 0:
			return nil, false, errNoLength
		}
		if message, err = answers.message(h); err != nil || !interim {
			return message, h.closes, err
		}
	}
}

// finish frees b from its client, if it has one, and returns that. The
// connection goes back to the pool if it is reusable and there is room.
func (b *backend) finish(reusable bool) (c *client, pooled bool) {
	u := b.upstream
	u.mu.Lock()
	defer u.mu.Unlock()
	c, b.client = b.client, nil
	if c == nil {
		u.idle = slices.DeleteFunc(u.idle, func(other *backend) bool { return other == b })
		return nil, false
	}
	if pooled = reusable && !b.abandoned && len(u.idle) < maxIdle; pooled {
		u.idle = append(u.idle, b)
	}
	return c, pooled
}

// abandon closes the connection if it still awaits an answer for c, which has
// gone. So a stalled upstream holds no more connections than there are clients.
func (b *backend) abandon(c *client) {
	b.upstream.mu.Lock()
	waiting := b.client == c
	b.abandoned = b.abandoned || waiting
	b.upstream.mu.Unlock()
	if waiting {
		b.conn.Close()
	}
}

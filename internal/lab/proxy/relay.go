package proxy

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

var (
	errClosed      = errors.New("the upstream closed the connection")
	errUnreachable = errors.New("no upstream takes connections")
	errUnasked     = errors.New("the upstream answered no request")
)

// takeRequests moves a client on, given all its unread bytes. It has one request
// in flight at a time, which keeps pipelined ones in order.
func (l *loop) takeRequests(c *conn, data []byte) {
	for c.calls == nil && !c.busy && !c.closing && len(c.unsent) == 0 && len(data) > 0 {
		h, err := findRequest(data)
		if errors.Is(err, errIncomplete) {
			break
		}
		if err != nil {
			l.answer(c, refusal(err), true)
			break
		}
		if string(h.first) == trunkLine {
			c.calls = map[uint32]*conn{}
		} else {
			c.busy, c.wantsBody = true, !bytes.HasPrefix(h.first, []byte("HEAD "))
			l.route(c, data[:h.end()])
		}
		data = data[h.end():]
	}
	switch {
	case c.calls != nil:
		l.takeFrames(c, data)
	case c.closing && len(c.unsent) == 0:
		l.close(c)
	default:
		c.keep(data)
	}
}

// takeAnswer passes an upstream connection's answer on, once data holds all of it.
func (l *loop) takeAnswer(b *conn, data []byte) {
	c := b.peer
	if c == nil {
		l.drop(b, errUnasked)
		return
	}
	answer, closes, err := findAnswer(data, c.wantsBody)
	if errors.Is(err, errIncomplete) {
		b.keep(data)
		return
	}
	if err != nil {
		l.drop(b, err)
		return
	}
	if bytes.HasPrefix(answer, []byte("HTTP/1.1 503")) && bytes.Contains(answer, []byte(`"scope":"`+api.ScopeValidator+`"`)) {
		b.upstream.outUntil = time.Now().Add(outFor)
	}
	l.answer(c, answer, closes)
	b.peer, b.unread = nil, nil
	if closes || len(b.unsent) > 0 {
		l.close(b)
	} else {
		l.release(b)
	}
	l.takeRequests(c, c.unread)
}

// answer ends a client's request. The caller then moves it on with takeRequests.
func (l *loop) answer(c *conn, message []byte, thenClose bool) {
	switch {
	case c.leftAt != nil:
		c.leftAt.abandoned--
	case c.trunk != nil:
		l.answerCall(c, message)
	default:
		l.write(c, message)
		c.peer, c.busy, c.closing = nil, false, thenClose
	}
}

// fail answers 502. The answer has a body, so after a HEAD nothing may follow it.
func (l *loop) fail(c *conn, why error) {
	l.answer(c, failure(http.StatusBadGateway, why), !c.wantsBody)
}

// drop closes a connection and ends its request. A client that leaves takes its upstream
// connection along, unless others wait for one. They may be about to give up too, and if
// each cost a connection, their queue would never shorten. nginx and HAProxy keep it as well.
func (l *loop) drop(c *conn, why error) {
	for _, call := range c.calls {
		l.drop(call, why)
	}
	peer, u, wantsBody := c.peer, c.upstream, c.wantsBody
	l.close(c)
	switch {
	case u == nil && peer != nil && len(peer.upstream.waiting) > 0 && peer.upstream.abandoned < maxAbandoned:
		c.leftAt, c.wantsBody = peer.upstream, wantsBody
		c.leftAt.abandoned++
	case u == nil && peer != nil:
		l.close(peer)
	case u != nil && peer != nil:
		l.fail(peer, why)
		l.takeRequests(peer, peer.unread)
	case u != nil:
		u.idle = slices.DeleteFunc(u.idle, func(idle *conn) bool { return idle == c })
	}
}

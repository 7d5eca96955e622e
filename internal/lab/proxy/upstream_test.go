//go:build extras

package proxy

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestRequestsGoPastAnUpstreamWithAnOldQueue(t *testing.T) {
	queued := func(since time.Time) *upstream {
		return &upstream{dialing: maxDials, waiting: []waiter{{client: &conn{}, since: since}}}
	}
	stuck, moving := queued(time.Now().Add(-time.Second)), queued(time.Now().Add(time.Hour))
	l := &loop{upstreams: []*upstream{stuck, moving}}
	for range 4 {
		l.route(&conn{}, []byte("request"))
	}
	if len(stuck.waiting) != 1 || len(moving.waiting) != 5 {
		t.Errorf("%d requests wait in the old queue, and %d in the other", len(stuck.waiting), len(moving.waiting))
	}

	l.upstreams = l.upstreams[:1]
	if l.route(&conn{}, []byte("request")); len(stuck.waiting) != 2 {
		t.Error("a request was not queued for the only upstream")
	}
}

func TestAClientThatLeavesCostsNoConnectionWhileOthersWaitForOne(t *testing.T) {
	l := &loop{}
	open := func(u *upstream) *conn {
		fd, err := unix.Open("/dev/null", unix.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		l.conns = append(l.conns, make([]*conn, fd+1)...)
		l.conns[fd] = &conn{fd: fd, upstream: u, wantsBody: true}
		return l.conns[fd]
	}
	u := &upstream{abandoned: maxAbandoned - 1}
	next, kept, surplus := open(nil), open(u), open(u)
	u.waiting = []waiter{{client: next}}
	for _, b := range []*conn{kept, surplus} {
		l.forward(open(nil), b, nil)
		l.drop(b.peer, errClosed)
	}
	if kept.fd < 0 || surplus.fd >= 0 {
		t.Fatalf("the descriptors under and over the bound are %d and %d", kept.fd, surplus.fd)
	}
	l.takeAnswer(kept, []byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi"))
	if kept.peer != next || u.abandoned != maxAbandoned-1 || len(l.clogged) > 0 {
		t.Errorf("after the unheard answer, the connection serves %+v, and %d are abandoned", kept.peer, u.abandoned)
	}
	l.drop(next, errClosed)
	if slices.ContainsFunc(l.conns, func(c *conn) bool { return c != nil }) {
		t.Error("a connection was kept though nobody waited")
	}
}

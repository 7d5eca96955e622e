//go:build extras

package proxy

import (
	"testing"
	"time"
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

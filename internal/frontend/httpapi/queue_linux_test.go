package httpapi

import (
	"bufio"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/frontend/sockets"
)

func TestOnceRequestsAreStaleTheNewestGoFirstAndAbandonedOnesTakeNoTurn(t *testing.T) {
	const crowd, abandoned, round = 20, 2, oldestParts
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	accepting := clientListener{limits.New(config.Limits{Connections: crowd}).Listen(sockets.Listen(listener), 0), new(Server)}
	r, err := newRounds(&Server{}, 2)
	check(t, err)
	defer r.set.Close()

	began := time.Now()
	var clients []*client
	for i := range crowd {
		caller := (&testServer{t: t, addr: listener.Addr().String()}).dial(rawWrite(goodWrite))
		accepted, err := accepting.Accept()
		check(t, err)
		c := accepted.(*client)
		defer c.Close()
		check(t, c.socket.Detach())
		if r.adopt([]*client{c}, began); i < abandoned {
			caller.Close()
		}
		servicetest.Eventually(t, "the request to be queued", func() bool {
			r.poll(began)
			return len(r.queue) > i && c.socket.HungUp() == (i < abandoned)
		})
		clients = append(clients, c)
	}

	for _, c := range []struct {
		waited                 time.Duration
		taken, abandoned, left []*client
	}{
		{staleAfter, clients[:round], nil, clients[round:]},
		{2 * staleAfter, slices.Concat(clients[:3], clients[13:]), clients[:abandoned], clients[3:13]},
	} {
		q := slices.Clone(r.queue)
		taken := q.take(nil, round, began.Add(c.waited))
		marked := slices.DeleteFunc(slices.Clone(clients), func(c *client) bool { return !c.abandoned })
		if !slices.Equal(taken, c.taken) || !slices.Equal(marked, c.abandoned) || !slices.Equal(q, c.left) {
			t.Errorf("after %v, the wrong %d were taken, %d abandoned and %d left", c.waited, len(taken), len(marked), len(q))
		}
	}
}

func TestAClientThatShutsDownItsSendingSideIsAnsweredAfterALongWait(t *testing.T) {
	d := open(t, config.Limits{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	r, err := newRounds(d.Server, 2)
	check(t, err)
	defer r.set.Close()

	sender := (&testServer{t: t, addr: listener.Addr().String()}).dial(rawWrite(goodWrite))
	check(t, sender.(*net.TCPConn).CloseWrite())
	accepted, err := clientListener{limits.New(config.Limits{Connections: 1}).Listen(sockets.Listen(listener), 0), new(Server)}.Accept()
	check(t, err)
	c, began := accepted.(*client), time.Now()
	defer c.Close()
	check(t, c.socket.Detach())
	r.add(c)
	r.adopt(r.added, began)
	servicetest.Eventually(t, "the request to be queued", func() bool {
		r.poll(began)
		return c.socket.HungUp()
	})
	late := began.Add(2 * staleAfter)
	r.read(late)
	r.answer(r.answered, late)

	if got := (&caller{sender, t, bufio.NewReader(sender)}).next(); got.status != http.StatusTooManyRequests || d.fake.Grouped.Load() != 0 {
		t.Errorf("it got %d %s, and %d writes were submitted", got.status, got.body, d.fake.Grouped.Load())
	}
}

package httpapi

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
	"github.com/weirlog/weir/internal/frontend/sockets"
)

func TestOnceRequestsAreStaleTheNewestGoFirstAndAbandonedOnesAreNotRead(t *testing.T) {
	const crowd, abandoned, round = 20, 2, oldestParts
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	accepting := clientListener{limits.New(config.Limits{Connections: crowd}).Listen(sockets.Listen(listener), 0), nil}
	r, err := newRounds(&Server{})
	check(t, err)
	defer r.set.Close()

	began := time.Now()
	var clients []*client
	for i := range crowd {
		caller := (&door{t: t, addr: listener.Addr().String()}).dial(rawWrite(goodWrite))
		accepted, err := accepting.Accept()
		check(t, err)
		c := accepted.(*client)
		defer c.Close()
		check(t, c.socket.Detach())
		if r.seat([]*client{c}, began); i < abandoned {
			caller.Close()
		}
		servicetest.Eventually(t, "the request to be queued", func() bool {
			r.poll(began)
			return len(r.queue) > i && c.socket.HungUp() == (i < abandoned)
		})
		clients = append(clients, c)
	}

	for _, c := range []struct {
		waited               time.Duration
		taken, dropped, left []*client
	}{
		{staleAfter, clients[:round], nil, clients[round:]},
		{2 * staleAfter, slices.Concat(clients[2:3], clients[13:]), clients[:abandoned], clients[3:13]},
	} {
		q, dropped := slices.Clone(r.queue), []*client(nil)
		taken := q.take(nil, round, began.Add(c.waited), func(c *client) { dropped = append(dropped, c) })
		if !slices.Equal(taken, c.taken) || !slices.Equal(dropped, c.dropped) || !slices.Equal(q, c.left) {
			t.Errorf("after %v, the wrong %d were taken, %d dropped and %d left", c.waited, len(taken), len(dropped), len(q))
		}
	}
}

package httpapi

import (
	"bufio"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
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
	accepting := clientListener{limits.New(config.Limits{Connections: crowd}).Listen(sockets.Listen(listener, nil), 0), new(Server)}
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
	accepted, err := clientListener{limits.New(config.Limits{Connections: 1}).Listen(sockets.Listen(listener, nil), 0), new(Server)}.Accept()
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

// Were the dead all served first, the living would have given up by their turn, and so on for ever.
func TestACrowdThatHasResetItsConnectionsIsClosedUnreadAndHoldsNobodyUp(t *testing.T) {
	const dead = abandonedParts*groupSize + 1
	d := open(t, config.Limits{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	accepting := clientListener{limits.New(config.Limits{Connections: dead + 1}).Listen(sockets.Listen(listener, nil), 0), new(Server)}
	r, err := newRounds(d.Server, 1)
	check(t, err)
	defer r.set.Close()

	began := time.Now()
	var clients []*client
	for i := range dead + 1 {
		sender := (&testServer{t: t, addr: listener.Addr().String()}).dial(rawWrite(goodWrite))
		accepted, err := accepting.Accept()
		check(t, err)
		c := accepted.(*client)
		defer c.Close()
		check(t, c.socket.Detach())
		r.add(c)
		if r.adopt([]*client{c}, began); i < dead {
			check(t, sender.(*net.TCPConn).SetLinger(0))
			check(t, sender.Close())
		}
		servicetest.Eventually(t, "the request to be queued", func() bool {
			r.poll(began)
			return len(r.queue) > i && c.socket.Reset() == (i < dead)
		})
		clients = append(clients, c)
	}
	// Behind the first round's share of the dead, as many again wait, and then the living one.
	r.queue = slices.Concat(clients[:dead], slices.Repeat(clients[dead-1:dead], dead), clients[dead:])
	taken := r.queue.take(nil, groupSize, began.Add(2*staleAfter))
	if len(taken) > (abandonedParts+1)*groupSize || taken[len(taken)-1] != clients[dead] {
		t.Errorf("the round took %d requests", len(taken))
	}
	r.share(taken[:dead-1], (*workspace).submit)
	if at := slices.IndexFunc(clients[:dead-1], func(c *client) bool { return c.stage != ended || c.Heard() }); at >= 0 {
		t.Errorf("request %d was read, though nobody could hear its answer", at)
	}
}

func TestConnectionsThatWaitedToBeAcceptedAreServedAsAnyOthers(t *testing.T) {
	d := open(t, config.Limits{Connections: 3})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	write, info := rawWrite(goodWrite), "GET "+api.PathInfo+" HTTP/1.1\r\nHost: weir\r\n\r\n"
	var callers []*caller
	for _, sent := range []string{write, write[:len(write)-1], info, write} {
		c := (&testServer{t: t, addr: listener.Addr().String()}).dial(sent)
		callers = append(callers, &caller{c, t, bufio.NewReader(c)})
	}
	go func() { _ = d.Serve(listener) }() // until Shutdown

	if got := callers[3].next(); got.status != http.StatusServiceUnavailable {
		t.Errorf("past the limit got %d %s", got.status, got.body)
	}
	callers[1].send(write[len(write)-1:])
	for i, c := range callers[:3] {
		for _, next := range []string{info, write, ""} {
			if got := c.next(); got.status != http.StatusOK {
				t.Errorf("connection %d got %d %s", i, got.status, got.body)
			}
			c.send(next)
		}
	}
}

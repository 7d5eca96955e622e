// Package proxy stands in for the shared reverse proxies between gateways and
// validators: a builtin one, and a way to run it, nginx or HAProxy as a process.
//
// The builtin proxy passes one request on for each that it gets, and never
// merges or resends any. It must cost no more than nginx, or the lab would
// measure itself. So it copies bytes without rebuilding them, and no goroutine
// hands work to another: a client's goroutine writes the request to an upstream
// connection, whose goroutine writes the answer to the client.
package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// maxClients bounds the connections, and so the requests in flight.
const maxClients = 1 << 16

var errNoUpstreams = errors.New("a proxy needs at least one upstream")

// Serve proxies the listener's connections to the upstream addresses, in turn,
// until ctx ends. It closes the listener.
func Serve(ctx context.Context, listener net.Listener, addresses []string) error {
	defer listener.Close()
	if len(addresses) == 0 {
		return errNoUpstreams
	}
	s := &server{ctx: ctx}
	for _, address := range addresses {
		s.upstreams = append(s.upstreams, &upstream{address: address})
	}
	defer s.workers.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()

	slots := make(chan struct{}, maxClients)
	for ctx.Err() == nil {
		slots <- struct{}{}
		conn, err := listener.Accept()
		if err != nil {
			<-slots
			time.Sleep(10 * time.Millisecond) // out of descriptors, most likely
			continue
		}
		s.run(conn, func() {
			s.serve(&client{conn: conn})
			<-slots
		})
	}
	return nil
}

type server struct {
	ctx       context.Context
	upstreams []*upstream
	turn      atomic.Uint64
	workers   sync.WaitGroup
}

// run starts conn's goroutine. The connection closes with it, or with the server.
func (s *server) run(conn net.Conn, work func()) {
	s.workers.Go(func() {
		defer conn.Close()
		defer context.AfterFunc(s.ctx, func() { conn.Close() })()
		work()
	})
}

// client is a connection from a gateway.
type client struct {
	conn net.Conn
	// answering is locked from a request until its answer is written, which keeps
	// pipelined requests in order. The upstream's goroutine unlocks it.
	answering sync.Mutex
	// wantsBody is false while the request in flight is a HEAD.
	wantsBody bool
}

func (s *server) serve(c *client) {
	requests := reader{from: c.conn}
	var last *backend
	for {
		h, err := requests.head()
		isHead := bytes.HasPrefix(h.first, []byte("HEAD "))
		var request []byte
		if err == nil {
			request, err = requests.message(h)
		}
		if err != nil {
			if last != nil {
				last.abandon(c)
			}
			c.reject(err)
			return
		}
		c.answering.Lock()
		c.wantsBody = !isHead
		if last = s.pick(c); last == nil {
			c.answer(noUpstream, isHead)
			continue
		}
		// After a failure, the backend's goroutine sees the same and answers.
		_, _ = last.conn.Write(request)
	}
}

// pick returns a connection that now serves c, to the next upstream that takes one.
func (s *server) pick(c *client) *backend {
	// Going by turns, and not to the neighbour, spreads a dead upstream's share.
	count := uint64(len(s.upstreams))
	var turn uint64
	for range count {
		turn = s.turn.Add(1)
		if b := s.upstreams[turn%count].take(s, c); b != nil {
			return b
		}
	}
	// Other requests took turns meanwhile, so some upstreams may be untried.
	for offset := range count {
		if b := s.upstreams[(turn+offset)%count].take(s, c); b != nil {
			return b
		}
	}
	return nil
}

// answer ends the request in flight.
func (c *client) answer(message []byte, thenClose bool) {
	if _, err := c.conn.Write(message); err != nil || thenClose {
		c.conn.Close()
	}
	c.answering.Unlock()
}

// reject tells the client what was wrong with its request, if it is still there.
func (c *client) reject(err error) {
	for cause, status := range map[error]int{
		errMalformed: http.StatusBadRequest, errNoLength: http.StatusLengthRequired, errTooLarge: http.StatusRequestEntityTooLarge,
	} {
		if errors.Is(err, cause) {
			c.answering.Lock()
			c.answer(failure(status, err.Error()), true)
		}
	}
}

var noUpstream = failure(http.StatusBadGateway, "no upstream takes connections")

func failure(status int, why string) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n%s\n",
		status, http.StatusText(status), len(why)+1, why)
}

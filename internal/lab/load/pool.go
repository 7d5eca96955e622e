package load

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/poll"
)

const (
	// maxDials is how many connections a pool may be making to one endpoint. A
	// dial costs several requests' worth of CPU. With no limit, one stall sets
	// off thousands, which delay every answer, which calls for more.
	maxDials = 2
	// plenty of idle connections to one endpoint make one fair game for another.
	plenty = 16
)

// pool is a shard's HTTP connections, driven from the shard's loop. A goroutine
// for each connection costs twice the CPU.
type pool struct {
	shard  *shard
	route  *route
	poller *poll.Poller
	codec  codec
	limit  int
	count  int // connections, made or being made

	byFD      []*connection
	deadlines []time.Duration // by descriptor; zero with no request in flight
	nextSweep time.Duration
	idle      [][]*connection // by endpoint; the last one used is used next, while it is warm
	clogged   []*connection   // those with bytes unsent

	dialing []int // by endpoint
	dialed  chan dialResult

	ready  []int
	buffer []byte
}

func newPool(s *shard, r *route, limit int) (transport, error) {
	poller, err := poll.New()
	count := len(r.Endpoints)
	return &pool{
		shard: s, route: r, poller: poller, limit: limit, idle: make([][]*connection, count),
		dialing: make([]int, count), dialed: make(chan dialResult, count*maxDials),
	}, err
}

func (p *pool) send(r *request) bool {
	c := p.take(r)
	if c == nil {
		return false
	}
	c.request, p.deadlines[c.socket.fd] = r, r.deadline
	wire := p.codec.encode(r, p.route.Endpoints[c.endpoint].Address)
	r.sent = p.shard.now()
	if _, err := c.stream.Write(wire); err != nil {
		p.drop(c, closed)
	} else if len(c.socket.unsent) > 0 {
		p.clogged = append(p.clogged, c)
	}
	return true
}

// take finds a connection for a request, at another endpoint if need be.
func (p *pool) take(r *request) *connection {
	// Dialing a little ahead of need keeps requests from waiting for it.
	if len(p.idle[r.endpoint]) <= maxDials {
		p.grow(r.endpoint)
	}
	if len(p.idle[r.endpoint]) > 0 {
		return pop(&p.idle[r.endpoint])
	}
	for _, endpoint := range r.group.way.near[p.route.Endpoints[r.endpoint].Region] {
		if len(p.idle[endpoint]) > 0 && p.route.usable(endpoint) {
			r.endpoint = endpoint
			return pop(&p.idle[endpoint])
		}
	}
	return nil
}

func pop[T any](stack *[]T) T {
	last := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return last
}

func (p *pool) grow(endpoint int) {
	if p.dialing[endpoint] == maxDials {
		return
	}
	if p.count >= p.limit {
		rich := slices.IndexFunc(p.idle, func(idle []*connection) bool { return len(idle) > plenty })
		if rich < 0 {
			return
		}
		p.drop(p.idle[rich][0], closed)
	}
	p.count++
	p.dialing[endpoint]++
	go func() { p.dialed <- p.route.dial(endpoint, false) }()
}

// adopt takes a connection that count already includes.
func (p *pool) adopt(c *connection) {
	if c == nil {
		p.count--
		return
	}
	for len(p.byFD) <= c.socket.fd {
		p.byFD, p.deadlines = append(p.byFD, nil), append(p.deadlines, 0)
	}
	p.byFD[c.socket.fd], p.idle[c.endpoint] = c, append(p.idle[c.endpoint], c)
	if p.poller.Add(c.socket.fd) != nil {
		p.drop(c, closed)
	}
}

func (p *pool) adoptDialed() {
	result := <-p.dialed
	p.dialing[result.endpoint]--
	p.adopt(result.connection)
}

// drop closes a connection, and gives its request, if it has one, a result.
func (p *pool) drop(c *connection, result api.Result) {
	if c.request != nil {
		c.request.finishAll(result)
	} else if at := slices.Index(p.idle[c.endpoint], c); at >= 0 {
		p.idle[c.endpoint] = slices.Delete(p.idle[c.endpoint], at, at+1)
	}
	p.byFD[c.socket.fd], p.deadlines[c.socket.fd], c.socket.unsent = nil, 0, nil
	p.count--
	unix.Close(c.socket.fd)
}

func (p *pool) flush() {
	p.clogged = slices.DeleteFunc(p.clogged, func(c *connection) bool {
		if len(c.socket.unsent) > 0 && c.socket.flush() != nil {
			p.drop(c, closed)
		}
		return len(c.socket.unsent) == 0
	})
}

func (p *pool) poll() (more bool) {
	for len(p.dialed) > 0 {
		p.adoptDialed()
	}
	p.ready = p.poller.Ready(p.ready[:0], 0)
	for _, fd := range p.ready {
		// A child between fork and exec can keep a dropped socket in the poller.
		if c := p.byFD[fd]; c != nil {
			p.receive(c)
		}
	}
	if now := p.shard.now(); now >= p.nextSweep {
		p.nextSweep = now + sweepEvery
		for fd, deadline := range p.deadlines {
			if deadline != 0 && deadline <= now {
				p.drop(p.byFD[fd], timedOut)
			}
		}
	}
	return len(p.ready) == poll.Batch
}

func (p *pool) receive(c *connection) {
	var err error
	p.buffer, err = c.read(append(p.buffer[:0], c.partial...))
	c.partial = c.partial[:0]
	r := c.request
	switch {
	case r != nil && p.codec.parse(p.buffer):
		c.request, p.deadlines[c.socket.fd] = nil, 0
		p.codec.finish(r)
		if err != nil || len(c.socket.unsent) > 0 || p.codec.response.ConnectionClose() {
			p.drop(c, closed)
		} else {
			p.idle[c.endpoint] = append(p.idle[c.endpoint], c)
		}
	case err != nil, r == nil && len(p.buffer) > 0, len(p.buffer) > maxAnswerBytes:
		p.drop(c, closed)
	default:
		c.partial = append(c.partial, p.buffer...)
	}
}

// shares returns each endpoint's part of the shard's requests, and their sum. One in
// another region counts for an even part, since it is needed if a region is lost.
func (p *pool) shares() (shares []float64, sum float64) {
	shares = make([]float64, len(p.idle))
	var senders float64
	for _, arrivals := range p.shard.arrivals {
		for _, arrival := range arrivals {
			if g := arrival.value; g.group.way.route == p.route {
				near := g.group.way.near[g.region]
				for _, endpoint := range near {
					shares[endpoint] += 1 / float64(len(near))
				}
				senders++
			}
		}
	}
	for i := range shares {
		shares[i] = max(shares[i]/max(senders, 1), 1/float64(len(shares)))
		sum += shares[i]
	}
	return shares, sum
}

func (p *pool) warm(ctx context.Context, inFlight int) {
	const spare = 4
	shares, sum := p.shares()
	all := min(float64(inFlight+spare*len(shares)), float64(p.limit*3/4)/sum)
	made := make([][]*connection, len(p.idle))
	var dialers sync.WaitGroup
	for endpoint := range made {
		dialers.Go(func() {
			for range int(math.Round(all * shares[endpoint])) {
				if ctx.Err() != nil {
					return
				}
				c := p.route.dial(endpoint, true).connection
				if c == nil {
					return
				}
				made[endpoint] = append(made[endpoint], c)
			}
		})
	}
	dialers.Wait()
	for _, c := range slices.Concat(made...) {
		p.count++
		p.adopt(c)
	}
}

func (p *pool) close() {
	for slices.Max(p.dialing) > 0 {
		p.adoptDialed()
	}
	for fd, c := range p.byFD {
		if c != nil {
			unix.Close(fd)
		}
	}
	p.poller.Close()
}

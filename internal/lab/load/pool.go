package load

import (
	"slices"
	"sync"
)

// pool is a shard's HTTP connections, each with one request in flight.
type pool struct {
	shard   *shard
	limit   int
	all     []*connection // grown only by the shard's loop, or before it starts
	workers sync.WaitGroup

	mu   sync.Mutex
	idle [][]*connection // by endpoint; the last one used is used next, while it is warm
}

func newPool(s *shard, limit int) *pool {
	return &pool{shard: s, limit: limit, idle: make([][]*connection, len(s.endpoints.list))}
}

func (p *pool) send(r *request) bool {
	c := p.take(r.endpoint)
	if c != nil {
		c.next <- r
	}
	return c != nil
}

// take finds a free connection. At the limit it gives one that leads elsewhere,
// which then dials anew.
func (p *pool) take(endpoint int) *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle[endpoint]) == 0 {
		if len(p.all) < p.limit {
			return p.add()
		}
		if endpoint = slices.IndexFunc(p.idle, func(idle []*connection) bool { return len(idle) > 0 }); endpoint < 0 {
			return nil
		}
	}
	last := len(p.idle[endpoint]) - 1
	c := p.idle[endpoint][last]
	p.idle[endpoint] = p.idle[endpoint][:last]
	return c
}

func (p *pool) add() *connection {
	c := &connection{shard: p.shard, next: make(chan *request, 1)}
	p.all = append(p.all, c)
	p.workers.Go(func() {
		defer c.hangUp()
		for r := range c.next {
			c.exchange(r)
			p.release(c)
		}
	})
	return c
}

func (p *pool) release(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle[c.endpoint] = append(p.idle[c.endpoint], c)
}

func (p *pool) warm(inFlight int) {
	const spare = 4
	each := min(inFlight/len(p.idle)+spare, p.limit*3/4/len(p.idle))
	for endpoint := range p.idle {
		for range each {
			c := p.add()
			connected := c.dial(endpoint) && c.greet()
			p.release(c)
			if !connected {
				break
			}
		}
	}
}

func (p *pool) close() {
	for _, c := range p.all {
		c.hangUp()
		close(c.next)
	}
	p.workers.Wait()
}

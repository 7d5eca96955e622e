package grpctransport

import (
	"errors"
	"net"
	"sync"

	"google.golang.org/grpc"
)

// connection counts the bytes that arrive on it.
type connection struct {
	*grpc.ClientConn
	arrivals arrivals
}

// pool gives each tail a connection of its own. gRPC does not say which call bytes are for, so
// on a shared one, another's would keep a stalled tail waiting. It holds as many as were ever in use at once.
type pool struct {
	open func() (*connection, error)

	mu        sync.Mutex
	all, free []*connection
	closed    bool
}

func (p *pool) take() (c *connection, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, net.ErrClosed
	}
	if last := len(p.free) - 1; last >= 0 {
		c, p.free = p.free[last], p.free[:last]
	} else if c, err = p.open(); err == nil {
		p.all = append(p.all, c)
	}
	return c, err
}

func (p *pool) give(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, c)
}

func (p *pool) Close() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, c := range p.all {
		err = errors.Join(err, c.Close())
	}
	return err
}

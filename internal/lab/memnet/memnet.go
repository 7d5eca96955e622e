// Package memnet is a network in memory, with delays, cuts and hosts that lose power. Its
// waits are all on channels and timers, so it runs under testing/synctest.
//
// A write never waits, as if the buffers had no end: TLS holds a mutex while it writes, and synctest's clock
// stands still while a goroutine waits for one.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

const (
	// acceptQueue is how many connections may wait for a listener.
	acceptQueue = 1024
	// redial is how often a dial repeats a request that was lost.
	redial = time.Second
)

// Network joins hosts. It is safe for concurrent use.
type Network struct {
	delay func(from, to netip.Addr) time.Duration

	mu        sync.Mutex
	cuts      map[route]int
	dark      map[netip.Addr]bool
	listeners map[netip.AddrPort]*listener
	conns     []*Conn
	lastPort  uint16
}

type route struct{ from, to netip.Addr }

// New returns a network in which a packet takes as long as delay says. No packet passes an earlier one of its connection.
func New(delay func(from, to netip.Addr) time.Duration) *Network {
	return &Network{delay: delay, cuts: map[route]int{}, dark: map[netip.Addr]bool{}, listeners: map[netip.AddrPort]*listener{}}
}

func (n *Network) passes(from, to netip.Addr) bool {
	return n.cuts[route{from, to}] == 0 && !n.dark[from] && !n.dark[to]
}

// Cut holds back all that one host sends to another, until heal is called. Cuts may overlap.
func (n *Network) Cut(from, to netip.Addr) (heal func()) {
	n.change(func() { n.cuts[route{from, to}]++ })
	return func() { n.change(func() { n.cuts[route{from, to}]-- }) }
}

// change lets every connection see what has changed.
func (n *Network) change(apply func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	apply()
	n.conns = slices.DeleteFunc(n.conns, func(c *Conn) bool { return c.closed })
	for _, c := range n.conns {
		c.review()
	}
}

// Process is the sockets of one run of a program.
type Process struct {
	network *Network
	host    netip.Addr
	dead    bool
}

// Start powers a host up if need be.
func (n *Network) Start(host netip.Addr) *Process {
	n.change(func() { delete(n.dark, host) })
	return &Process{network: n, host: host}
}

// Kill closes the process's sockets, and lets it open no more.
func (p *Process) Kill() { p.end(false) }

// LosePower is Kill with no word to the other ends. The host is silent until its next Start.
func (p *Process) LosePower() { p.end(true) }

func (p *Process) end(dark bool) {
	n := p.network
	n.change(func() {
		p.dead, n.dark[p.host] = true, n.dark[p.host] || dark
		for _, l := range n.listeners {
			if l.owner == p {
				l.close()
			}
		}
		for _, c := range n.conns {
			if c.owner == p {
				c.close(dark)
			}
		}
	})
}

// Listen takes only the port from an address.
func (p *Process) Listen(address string) (net.Listener, error) {
	_, port, _ := net.SplitHostPort(address)
	at, err := netip.ParseAddrPort(net.JoinHostPort(p.host.String(), port))
	if err != nil {
		return nil, err
	}
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	switch {
	case p.dead:
		return nil, net.ErrClosed
	case p.network.listeners[at] != nil:
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	l := &listener{owner: p, address: at, waiting: make(chan *Conn, acceptQueue), closed: make(chan struct{})}
	p.network.listeners[at] = l
	return l, nil
}

// Dial takes an IP address and a port.
func (p *Process) Dial(ctx context.Context, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n := p.network
	for wait := n.delay(p.host, to.Addr()) + n.delay(to.Addr(), p.host); err == nil; wait = redial {
		var c *Conn
		if !pause.For(ctx, wait) {
			err = ctx.Err()
		} else if c, err = p.connect(to); c != nil {
			return c, nil
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(to), Err: err}
}

// connect returns neither a connection nor an error if there is no answer.
func (p *Process) connect(to netip.AddrPort) (*Conn, error) {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[to]
	switch {
	case p.dead:
		return nil, net.ErrClosed
	case !n.passes(p.host, to.Addr()) || !n.passes(to.Addr(), p.host):
		return nil, nil
	case l == nil || len(l.waiting) == acceptQueue:
		return nil, syscall.ECONNREFUSED
	}
	n.lastPort++
	near, far := newConn(p, netip.AddrPortFrom(p.host, n.lastPort)), newConn(l.owner, to)
	near.other, far.other = far, near
	n.conns = append(n.conns, near, far)
	l.waiting <- far
	return near, nil
}

type listener struct {
	owner   *Process
	address netip.AddrPort
	waiting chan *Conn
	closed  chan struct{}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.waiting:
		return c, nil
	case <-l.closed:
		return nil, &net.OpError{Op: "accept", Net: "tcp", Err: net.ErrClosed}
	}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Close() error {
	l.owner.network.mu.Lock()
	defer l.owner.network.mu.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if l.owner.network.listeners[l.address] != l {
		return
	}
	delete(l.owner.network.listeners, l.address)
	close(l.closed)
	for {
		select {
		case c := <-l.waiting:
			c.close(false)
		default:
			return
		}
	}
}

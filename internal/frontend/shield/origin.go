package shield

import (
	"bufio"
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/pires/go-proxyproto"
)

// Listen lets a connection from one of the balancers begin with a header of the PROXY protocol.
func Listen(l net.Listener, balancers []netip.Prefix) net.Listener { return listener{l, balancers} }

type listener struct {
	net.Listener
	balancers []netip.Prefix
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if tcp, ok := c.(*net.TCPConn); ok {
		address, _ := addressOf(c.RemoteAddr())
		if slices.ContainsFunc(l.balancers, func(p netip.Prefix) bool { return p.Contains(address) }) {
			return &balanced{TCPConn: tcp, origin: origin{Addr: c.RemoteAddr()}}, nil
		}
	}
	return c, err
}

// origin is a balancer's address, and after the first read any that it has given.
type origin struct {
	net.Addr
	given netip.Addr
}

// addressOf also reports whether a balancer has given the address.
func addressOf(a net.Addr) (address netip.Addr, given bool) {
	switch a := a.(type) {
	case *origin:
		if a.given.IsValid() {
			return a.given, true
		}
		return addressOf(a.Addr)
	case *net.TCPAddr:
		return a.AddrPort().Addr().Unmap(), false
	}
	return netip.Addr{}, false
}

// balanced reads the header with the first bytes, so that the server's own limits and deadlines cover it.
// The library's connection would hide the socket, which the HTTP front end needs.
type balanced struct {
	*net.TCPConn
	origin origin
	begun  bool
	unread []byte
	err    error
}

func (c *balanced) RemoteAddr() net.Addr { return &c.origin }

func (c *balanced) Read(p []byte) (int, error) {
	if !c.begun {
		c.begun, c.err = true, c.readHeader()
	}
	if c.err != nil {
		return 0, c.err
	}
	if len(c.unread) == 0 {
		return c.TCPConn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *balanced) readHeader() error {
	reader := bufio.NewReader(c.TCPConn)
	header, err := proxyproto.Read(reader)
	if err == nil && header.Command.IsProxy() {
		c.origin.given, _ = addressOf(header.SourceAddr)
	} else if err != nil && !errors.Is(err, proxyproto.ErrNoProxyProtocol) {
		return err
	}
	rest, err := reader.Peek(reader.Buffered())
	c.unread = slices.Concat(rest) // so that the reader's buffer is freed
	return err
}

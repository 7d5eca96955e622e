package sockets

import "net"

type listener struct {
	net.Listener
	opening []byte
}

// Listen makes a TCP listener return Sockets. A connection that is already waiting, and has sent some opening
// bytes, comes detached. That spares it most of its system calls in a flood. With no opening, none does.
func Listen(l net.Listener, opening []byte) net.Listener { return listener{l, opening} }

func (l listener) Accept() (net.Conn, error) {
	if tcp, ok := l.Listener.(*net.TCPListener); ok && len(l.opening) > 0 {
		if s := acceptWaiting(tcp); s != nil {
			if !s.beginsWith(l.opening) {
				_ = s.Attach(noDeadline) // its first read or write reports a failure
			}
			return s, nil
		}
	}
	c, err := l.Listener.Accept()
	if tcp, ok := c.(stream); ok {
		return &Socket{local: c.LocalAddr(), remote: c.RemoteAddr(), attached: tcp}, nil
	}
	return c, err
}

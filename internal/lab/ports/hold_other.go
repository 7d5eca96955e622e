//go:build !linux

package ports

import (
	"io"
	"net"
)

// hold only checks that a TCP port is free. Outside Linux, a socket that stayed
// bound to it would keep out the server that it is meant for.
func hold(port int) (io.Closer, error) {
	listener, err := net.Listen("tcp4", Address(port))
	if err != nil {
		return nil, err
	}
	return listener, listener.Close()
}

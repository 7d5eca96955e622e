package ports

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"syscall"
)

// hold binds a TCP port without listening on it. Linux then gives the port to no
// outgoing connection and to no listener on port 0, whatever their range is, and
// still refuses connections to it. A server that names the port can listen on it,
// since both sockets have SO_REUSEADDR.
func hold(port int) (io.Closer, error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), Address(port))
	if err = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(fd, &syscall.SockaddrInet4{Addr: netip.MustParseAddr(Host).As4(), Port: port})
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

package sockets

import (
	"bytes"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// acceptWaiting returns a detached socket, or nil. It leaves every error for the runtime's accept to meet.
func acceptWaiting(l *net.TCPListener) (s *Socket) {
	raw, err := l.SyscallConn()
	if err != nil {
		return nil
	}
	_ = raw.Control(func(listening uintptr) {
		// That of x/sys/unix asks for the protocol as well.
		fd, from, err := syscall.Accept4(int(listening), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		if err != nil {
			return
		}
		remote := new(net.TCPAddr)
		switch from := from.(type) {
		case *syscall.SockaddrInet4:
			remote.IP, remote.Port = from.Addr[:], from.Port
		case *syscall.SockaddrInet6:
			remote.IP, remote.Port = from.Addr[:], from.Port
		}
		s = &Socket{local: l.Addr(), remote: remote, fd: fd, bare: true}
	})
	return s
}

// beginsWith leaves the bytes to be read.
func (s *Socket) beginsWith(opening []byte) bool {
	first := make([]byte, len(opening))
	n, err := transfer(unix.SYS_RECVFROM, s.fd, first, unix.MSG_PEEK)
	return err == nil && bytes.Equal(first[:n], opening)
}

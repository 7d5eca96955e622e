package limits

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasSpoken reports whether any bytes have reached c, read or not. It is true if the system does not say.
func hasSpoken(c net.Conn) bool {
	silent := false
	withSocket(c, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		silent = err == nil && info.Bytes_received == 0
	})
	return !silent
}

package limits

import (
	"net"

	"golang.org/x/sys/unix"
)

// bytesReceived is how many have reached c's socket, read or not, if the system says.
func bytesReceived(c net.Conn) (count uint64, known bool) {
	withSocket(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count, known = info.Bytes_received, true
		}
	})
	return count, known
}

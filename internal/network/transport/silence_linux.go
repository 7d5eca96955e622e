package transport

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// limitSilence fails the connection once sent bytes go unacknowledged for limit.
// Keep-alive probes cover only an idle connection, and a busy one would go on
// retransmitting, ever more rarely, long after a partition had healed.
func limitSilence(tcp *net.TCPConn, limit time.Duration) error {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
	return cmp.Or(err, optionErr)
}

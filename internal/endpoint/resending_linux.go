package endpoint

import (
	"cmp"
	"net"
	"syscall"
	"time"
)

// tcpUserTimeout is TCP_USER_TIMEOUT, which package syscall lacks on some processors. It is the same on all.
const tcpUserTimeout = 18

// LimitResending fails a connection once sent bytes go unacknowledged for limit. It would
// otherwise go on resending them, ever more rarely, long after a partition had healed.
func LimitResending(conn *net.TCPConn, limit time.Duration) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var setting error
	err = raw.Control(func(fd uintptr) {
		setting = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpUserTimeout, int(limit.Milliseconds()))
	})
	return cmp.Or(err, setting)
}

// Package poll lets one loop drive thousands of sockets by descriptor.
//
// Go's own poller wakes a thread for nearly every message, and in a virtual
// machine the wake-up costs as much as the message. A loop that looks for work
// on a short tick is never woken, and whoever writes to it pays less too.
package poll

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Batch is the most descriptors that one call of Ready returns.
	Batch = 64
	// Tick is how long a loop rests when it has nothing to do.
	Tick = 150 * time.Microsecond
)

// Rest is time.Sleep(Tick), which an idle Go runtime would round up to a millisecond.
func Rest() {
	wait := unix.NsecToTimeval(Tick.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &wait) // a signal only shortens the rest
}

// Detach closes conn and returns a descriptor for the same socket, which never
// blocks and which Go's poller does not watch.
func Detach(conn *net.TCPConn) (fd int, err error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return -1, err
	}
	var dupErr error
	err = raw.Control(func(own uintptr) { fd, dupErr = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(err, dupErr)
}

// Close frees the poller, but not its sockets.
func (p *Poller) Close() error { return unix.Close(p.fd) }

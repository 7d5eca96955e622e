package limits

import "golang.org/x/sys/unix"

// HungUp reports whether the client has closed its end, even if some of what it
// sent is still unread.
func (c *Conn) HungUp() bool {
	event := []unix.PollFd{{Events: pollHangUp}}
	withSocket(c.Conn, func(fd int) {
		event[0].Fd = int32(fd)
		_, _ = unix.Poll(event, 0) // a failure leaves no event
	})
	return event[0].Revents != 0
}

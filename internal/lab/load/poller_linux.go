package load

import "golang.org/x/sys/unix"

// poller tells which sockets have something to read. Closing a socket removes it.
type poller struct {
	fd     int
	events [pollBatch]unix.EpollEvent
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{fd: fd}, err
}

func (p *poller) add(fd int) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

// appendReady does not wait. After an error it finds nothing, until the next call.
func (p *poller) appendReady(fds []int) []int {
	n, _ := unix.EpollWait(p.fd, p.events[:], 0)
	for _, event := range p.events[:max(n, 0)] {
		fds = append(fds, int(event.Fd))
	}
	return fds
}

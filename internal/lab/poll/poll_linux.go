package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

// Poller tells which sockets have something to read. Closing a socket removes it.
type Poller struct {
	fd     int
	events [Batch]unix.EpollEvent
}

// New returns an empty Poller.
func New() (*Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &Poller{fd: fd}, err
}

// Add watches a socket.
func (p *Poller) Add(fd int) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

// Ready appends the readable sockets, waiting at most wait for one. After an
// error it finds none, until the next call.
func (p *Poller) Ready(fds []int, wait time.Duration) []int {
	n, _ := unix.EpollWait(p.fd, p.events[:], int(wait.Milliseconds()))
	for _, event := range p.events[:max(n, 0)] {
		fds = append(fds, int(event.Fd))
	}
	return fds
}

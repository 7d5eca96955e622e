package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

// Poller tells which sockets have something to read. Closing a socket removes it.
type Poller struct {
	fd     int
	events [Batch]unix.Kevent_t
}

// New returns an empty Poller.
func New() (*Poller, error) {
	fd, err := unix.Kqueue()
	return &Poller{fd: fd}, err
}

// Add watches a socket.
func (p *Poller) Add(fd int) error {
	var change [1]unix.Kevent_t
	unix.SetKevent(&change[0], fd, unix.EVFILT_READ, unix.EV_ADD)
	_, err := unix.Kevent(p.fd, change[:], nil, nil)
	return err
}

// Ready appends the readable sockets, waiting at most wait for one. After an
// error it finds none, until the next call.
func (p *Poller) Ready(fds []int, wait time.Duration) []int {
	timeout := unix.NsecToTimespec(wait.Nanoseconds())
	n, _ := unix.Kevent(p.fd, nil, p.events[:], &timeout)
	for _, event := range p.events[:max(n, 0)] {
		fds = append(fds, int(event.Ident))
	}
	return fds
}

package load

import "golang.org/x/sys/unix"

// poller tells which sockets have something to read. Closing a socket removes it.
type poller struct {
	fd     int
	events [pollBatch]unix.Kevent_t
}

func newPoller() (*poller, error) {
	fd, err := unix.Kqueue()
	return &poller{fd: fd}, err
}

func (p *poller) add(fd int) error {
	var change [1]unix.Kevent_t
	unix.SetKevent(&change[0], fd, unix.EVFILT_READ, unix.EV_ADD)
	_, err := unix.Kevent(p.fd, change[:], nil, nil)
	return err
}

// appendReady does not wait. After an error it finds nothing, until the next call.
func (p *poller) appendReady(fds []int) []int {
	n, _ := unix.Kevent(p.fd, nil, p.events[:], &unix.Timespec{})
	for _, event := range p.events[:max(n, 0)] {
		fds = append(fds, int(event.Ident))
	}
	return fds
}

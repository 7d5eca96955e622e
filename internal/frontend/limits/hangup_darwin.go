package limits

import "golang.org/x/sys/unix"

// pollHangUp is the event by which poll reports that the other end has closed.
const pollHangUp = unix.POLLHUP

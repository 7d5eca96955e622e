//go:build !linux

package blocking

import (
	"time"

	"golang.org/x/sys/unix"
)

// Sleep waits in the kernel, as a sync does. A signal may end it early.
func Sleep(d time.Duration) {
	timeout := unix.NsecToTimeval(d.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &timeout)
}

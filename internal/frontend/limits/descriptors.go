package limits

import (
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// ownDescriptors is kept for the process's own files and links. A validator needs the most:
	// 32 closed segments, a file for each worker, four connections for each of 32 members, and mostLeaving.
	ownDescriptors = 256
	// mostVisitors is the most of each kind of connection that is held only for a moment.
	mostVisitors = 256
)

// Descriptors is how the limit on open files is shared out, so that no number of
// connections can keep the process from opening a file.
type Descriptors struct {
	OpenFiles, Clients int
	// Visitors is the room for clients that are being told that there is none, and
	// as much again for handshakes on the peer port.
	Visitors int
}

// ShareDescriptors works from the soft limit, which Go has raised to the hard one.
func ShareDescriptors() (Descriptors, error) {
	var openFiles syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &openFiles); err != nil {
		return Descriptors{}, err
	}
	limit := int(min(openFiles.Cur, math.MaxInt32))
	visitors := min(limit/16, mostVisitors)
	return Descriptors{OpenFiles: limit, Clients: limit - min(limit/2, ownDescriptors) - 2*visitors, Visitors: visitors}, nil
}

// Outbound is the room for an outbox's connections to its cluster.
func (d Descriptors) Outbound() int { return d.OpenFiles / 8 }

// Callers is Clients for an outbox, which has Outbound connections in place of a peer port.
func (d Descriptors) Callers() int { return d.Clients + d.Visitors - d.Outbound() }

// GrowTable has the kernel make room for so many descriptors now. Linux doubles the
// table on demand, and each doubling stalls a threaded process for milliseconds.
func GrowTable(most int) {
	room, err := ShareDescriptors()
	if err != nil {
		return
	}
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, min(room.OpenFiles, most)-1); err == nil {
		unix.Close(fd)
	}
}

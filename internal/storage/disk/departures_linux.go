package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// departures is the names whose files have left a folder or been replaced. The kernel queues
// each before the call that removed it returns, so none is heard of late.
type departures struct {
	fd     int // negative if the system gave no watch, and once closed
	buffer [4096]byte
}

func watchDepartures(path string) *departures {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return &departures{fd: -1}
	}
	d := &departures{fd: fd}
	if _, err := unix.InotifyAddWatch(fd, path, unix.IN_DELETE|unix.IN_MOVED_FROM|unix.IN_MOVED_TO|unix.IN_MOVE_SELF); err != nil {
		d.close()
	}
	for above := filepath.Dir(path); above != filepath.Dir(above); above = filepath.Dir(above) {
		_, _ = unix.InotifyAddWatch(d.fd, above, unix.IN_MOVE_SELF|unix.IN_MASK_ADD) // it may be closed to us
	}
	return d
}

// take returns the names since the last call, and whether those are sure to be all.
func (d *departures) take() (names []string, all bool) {
	for all = true; ; {
		n, err := unix.Read(d.fd, d.buffer[:])
		if err != nil {
			return names, all && errors.Is(err, unix.EAGAIN)
		}
		for events := d.buffer[:n]; len(events) > 0; {
			mask, end := binary.NativeEndian.Uint32(events[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:])
			all = all && mask&unix.IN_Q_OVERFLOW == 0
			name := string(bytes.TrimRight(events[unix.SizeofInotifyEvent:end], "\x00"))
			if mask&unix.IN_MOVE_SELF != 0 {
				name = wholeFolder
			}
			names, events = append(names, name), events[end:]
		}
	}
}

func (d *departures) close() {
	_ = unix.Close(d.fd) // nothing was written to it
	d.fd = -1
}

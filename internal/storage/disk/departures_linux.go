package disk

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// departures is the names whose files have left a folder or been replaced. The kernel queues
// each before the call that removed it returns, so none is heard of late.
type departures struct {
	fd     int // negative if the system gave no watch, and once closed
	buffer [4096]byte
	// path led to folder when the watch began.
	path   string
	folder os.FileInfo
	// own is the folder's watch, and way has those of what path now leads through.
	own int
	way map[int]bool
}

func watchDepartures(path string) *departures {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return &departures{fd: -1}
	}
	d := &departures{fd: fd, path: path, way: map[int]bool{}}
	d.folder, _ = os.Stat(path) // the watch fails too
	if d.own, err = unix.InotifyAddWatch(fd, path, unix.IN_DELETE|unix.IN_MOVED_FROM|unix.IN_MOVED_TO|unix.IN_MOVE_SELF); err != nil {
		d.close()
	}
	d.watchWay(path, maxLinks)
	return d
}

// maxLinks is how many symbolic links Linux follows in one path.
const maxLinks = 40

// watchWay watches each folder and link that a path leads through. Some may be closed to us.
func (d *departures) watchWay(path string, links int) (left int) {
	for ; path != filepath.Dir(path) && links > 0; path = filepath.Dir(path) {
		events := uint32(unix.IN_MOVE_SELF | unix.IN_MASK_ADD | unix.IN_DONT_FOLLOW)
		if target, err := os.Readlink(path); err == nil {
			if within, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil && !filepath.IsAbs(target) {
				target = filepath.Join(within, target)
			}
			events, links = events|unix.IN_DELETE_SELF, d.watchWay(filepath.Clean(target), links-1)
		}
		if watch, err := unix.InotifyAddWatch(d.fd, path, events); err == nil {
			d.way[watch] = true
		}
	}
	return links
}

// relinked reports whether the path still leads to the folder, after a link in it has gone. Tools replace links by equal ones.
func (d *departures) relinked() bool {
	old := d.way
	d.way = map[int]bool{}
	d.watchWay(d.path, maxLinks)
	for watch := range old {
		if watch != d.own && !d.way[watch] {
			_, _ = unix.InotifyRmWatch(d.fd, uint32(watch)) // a deleted link has taken its own along
		}
	}
	now, err := os.Stat(d.path)
	return err == nil && os.SameFile(now, d.folder)
}

// take returns the names since the last call, and whether those are sure to be all.
func (d *departures) take() (names []string, all bool) {
	for all = true; ; {
		// It never blocks, so it does not tell the runtime, which would wake its monitor thread before each answer.
		n, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(d.fd), uintptr(unsafe.Pointer(&d.buffer)), uintptr(len(d.buffer)))
		if errno != 0 {
			return names, all && errno == unix.EAGAIN
		}
		for events := d.buffer[:n]; len(events) > 0; {
			mask, end := binary.NativeEndian.Uint32(events[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:])
			all = all && mask&unix.IN_Q_OVERFLOW == 0
			name := string(bytes.TrimRight(events[unix.SizeofInotifyEvent:end], "\x00"))
			watch := int(binary.NativeEndian.Uint32(events))
			moved := mask&unix.IN_MOVE_SELF != 0 && (watch == d.own || d.way[watch]) // a dropped watch may have left events
			if moved || mask&unix.IN_DELETE_SELF != 0 && !d.relinked() {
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

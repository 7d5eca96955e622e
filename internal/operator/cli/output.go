package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/base/atomicfile"
)

const (
	// turnPatience is how long another printer may keep its turn at an output that has room. It is then taken to be paused.
	turnPatience, turnPoll = time.Second, time.Millisecond
	// longestLine holds the largest record, with every byte escaped.
	longestLine = 2 << 20
)

// output is a file, a pipe or a socket that other printers may share. Each write is of whole lines, and it keeps them whole.
type output struct {
	file    *os.File
	regular bool
	// impatient is set while another printer keeps its turn.
	impatient bool
	// named is set once the file's name has been synced.
	named bool

	// contents reads the file, and is nil unless its end is to be mended. It stays open, since to close it would end a turn.
	contents *os.File
	// isTorn reports whether an unfinished last line is surely part of a record that has not been handled.
	isTorn  func(unfinished []byte) (bool, error)
	remarks io.Writer
}

// outputOf returns nil for anything else, such as a terminal.
func outputOf(w io.Writer) *output {
	file, ok := w.(*os.File)
	if !ok {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return nil
	}
	return &output{file: file, regular: info.Mode().IsRegular()}
}

// path leads to the file on Linux.
func (o *output) path() string { return fmt.Sprintf("/proc/self/fd/%d", o.file.Fd()) }

func (o *output) Write(lines []byte) (int, error) {
	mine := o.takeTurn()
	defer o.lock(unix.F_UNLCK) //nolint:errcheck // it fails only where there are no locks
	if unfinished := o.unfinished(mine); len(unfinished) > 0 {
		_ = o.lock(unix.F_UNLCK) // others would not wait for the answer
		torn, err := o.isTorn(bytes.TrimRight(unfinished, "\x00"))
		if err != nil {
			return 0, fmt.Errorf("the output ends in the middle of a line, which may be half of a record: %w", err)
		}
		mine = o.takeTurn()
		if left := o.unfinished(mine); len(left) > 0 {
			if err := o.mend(len(left), torn && bytes.Equal(left, unfinished)); err != nil {
				return 0, err
			}
		}
	}
	if !o.regular || !mine {
		return o.file.Write(lines)
	}
	before := o.size()
	n, err := o.file.Write(lines)
	if err != nil && n > 0 && o.size() == before+int64(n) { // as on a full disk
		return 0, errors.Join(err, o.cutAt(before))
	}
	return n, err
}

// lock locks a byte that no file has, so that it meets only other printers. A lock of this kind
// belongs to the process, and so works among those that have inherited one descriptor.
func (o *output) lock(kind int16) error {
	return unix.FcntlFlock(o.file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind, Start: math.MaxInt64 - 1, Len: 1})
}

// takeTurn reports whether no other printer is writing. A write of over a few KiB to a pipe could otherwise be cut by another's.
func (o *output) takeTurn() bool {
	for waited := time.Duration(0); ; time.Sleep(turnPoll) {
		if err := o.lock(unix.F_WRLCK); !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EACCES) {
			o.impatient = false
			return true
		}
		if waited += turnPoll; o.poll(unix.POLLOUT) == 0 { // it is full, so the other waits for the reader
			waited = 0
		} else if o.impatient = o.impatient || waited >= turnPatience; o.impatient {
			return false
		}
	}
}

func (o *output) poll(events int16) int16 {
	state := []unix.PollFd{{Fd: int32(o.file.Fd()), Events: events}}
	for {
		if _, err := unix.Poll(state, 0); !errors.Is(err, unix.EINTR) {
			return state[0].Revents
		}
	}
}

// hasReader is for a pipe or a socket.
func (o *output) hasReader() bool { return o.poll(0)&(unix.POLLERR|unix.POLLHUP) == 0 }

// size is negative if it is unknown.
func (o *output) size() int64 {
	info, err := o.file.Stat()
	if err != nil {
		return -1
	}
	return info.Size()
}

// unfinished returns what follows the file's last line break. Out of turn, that could be a line which is still being written.
func (o *output) unfinished(inTurn bool) []byte {
	if o.contents == nil || !inTurn {
		return nil
	}
	size := max(o.size(), 0)
	for _, most := range [...]int64{1, longestLine} {
		end := make([]byte, min(most, size))
		if _, err := o.contents.ReadAt(end, size-int64(len(end))); err != nil {
			return nil
		} else if i := bytes.LastIndexByte(end, '\n'); i >= 0 || most == longestLine {
			return end[i+1:]
		}
	}
	return nil
}

// mend cuts off an unfinished last line if it is a torn record. Any other may be somebody's only copy, so it only gets a line break.
func (o *output) mend(length int, torn bool) error {
	size := o.size()
	if torn && o.cutAt(size-int64(length)) == nil {
		fmt.Fprintf(o.remarks, "removed the %d bytes of half a record from the output's end\n", length)
		return nil
	}
	if _, err := o.file.WriteString("\n"); err != nil {
		return err
	}
	fmt.Fprintf(o.remarks, "the output's line that ends at byte %d had no line break, and may be half of a record\n", size)
	return nil
}

func (o *output) cutAt(size int64) error {
	if err := o.file.Truncate(size); err != nil {
		return err
	}
	_, err := o.file.Seek(size, io.SeekStart)
	return err
}

// mendWith has each write look at the file's end first, if that is where it goes, and the file can be read.
func (o *output) mendWith(isTorn func([]byte) (bool, error), remarks io.Writer) {
	flags, badFlags := unix.FcntlInt(o.file.Fd(), unix.F_GETFL, 0)
	offset, badOffset := o.file.Seek(0, io.SeekCurrent)
	if o.regular && cmp.Or(badFlags, badOffset) == nil && (flags&unix.O_APPEND != 0 || offset == o.size()) {
		o.contents, _ = os.Open(o.path())
		o.isTorn, o.remarks = isTorn, remarks
	}
}

// sync makes what has been written to a file survive a power cut.
func (o *output) sync() error {
	if err := o.file.Sync(); err != nil && !errors.Is(err, unix.EINVAL) { // which says that it cannot be synced
		return err
	}
	if !o.named {
		// The shell may have just made it. Where the folder is closed to this user, ext4, XFS and Btrfs have synced the name with the file.
		if path, err := os.Readlink(o.path()); err == nil {
			_ = atomicfile.SyncName(path)
		}
		o.named = true
	}
	return nil
}

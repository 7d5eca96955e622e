package cli

import (
	"context"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/base/pause"
)

const shortestPipeWait, longestPipeWait = 10 * time.Microsecond, 20 * time.Millisecond

// AwaitRead returns once the reader has taken all that was written to out, if that is a pipe or a socket,
// which some programs give in its place. It fails if the reader leaves first. Over a network, taken means received.
// Meanwhile it tells unread of the most bytes that may be left.
func AwaitRead(ctx context.Context, out io.Writer, unread func(bytes int)) error {
	file, ok := out.(*os.File)
	if !ok {
		return nil
	}
	info, err := file.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return err
	}
	isSocket := info.Mode()&fs.ModeSocket != 0
	for wait := shortestPipeWait; ; wait = min(2*wait, longestPipeWait) {
		switch bytes, left, err := stateOf(int(file.Fd()), isSocket); {
		case err != nil:
			return err
		case left:
			return &fs.PathError{Op: "write", Path: file.Name(), Err: unix.EPIPE}
		case bytes == 0:
			return nil
		default:
			unread(int(bytes))
		}
		if wait < time.Millisecond { // which Go's own timers would round up, for every portion of a quick reader
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil)
		} else if !pause.For(ctx, wait) {
			return ctx.Err()
		}
	}
}

// stateOf reports how much the reader has yet to take, and whether it has left without doing so.
func stateOf(fd int, isSocket bool) (unread uint32, left bool, err error) {
	failed := func() bool {
		state := []unix.PollFd{{Fd: int32(fd)}}
		_, _ = unix.Poll(state, 0) // or else the next round tells
		return state[0].Revents&unix.POLLERR != 0
	}
	if isSocket {
		// A reader that closes has its unread bytes dropped, but only after the error is set.
		unread, err = unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
		return unread, failed(), err
	}
	closed := failed()
	unread, err = unix.IoctlGetUint32(fd, unix.TIOCINQ)
	return unread, closed && unread > 0, err
}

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

const shortestPipeWait, longestPipeWait = 50 * time.Microsecond, 20 * time.Millisecond

// AwaitRead returns once the reader has taken all that was written to out, if that is a pipe or a socket,
// which some programs give in its place. It fails if the reader leaves first. Over a network, taken means received.
func AwaitRead(ctx context.Context, out io.Writer) error {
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
		switch taken, left, err := stateOf(int(file.Fd()), isSocket); {
		case err != nil:
			return err
		case left:
			return &fs.PathError{Op: "write", Path: file.Name(), Err: unix.EPIPE}
		case taken:
			return nil
		case !pause.For(ctx, wait):
			return ctx.Err()
		}
	}
}

// stateOf reports whether the reader has taken everything, or has left without doing so.
func stateOf(fd int, isSocket bool) (taken, left bool, err error) {
	failed := func() bool {
		state := []unix.PollFd{{Fd: int32(fd)}}
		_, _ = unix.Poll(state, 0) // or else the next round tells
		return state[0].Revents&unix.POLLERR != 0
	}
	if isSocket {
		// A reader that closes has its unread bytes dropped, but only after the error is set.
		unread, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
		return unread == 0, failed(), err
	}
	closed := failed()
	unread, err := unix.IoctlGetUint32(fd, unix.TIOCINQ)
	return unread == 0, closed && unread > 0, err
}

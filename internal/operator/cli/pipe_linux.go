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

// AwaitRead returns once the reader has taken all that was written to out, if that is a pipe. It fails if the reader leaves first.
func AwaitRead(ctx context.Context, out io.Writer) error {
	file, ok := out.(*os.File)
	if !ok {
		return nil
	}
	if info, err := file.Stat(); err != nil || info.Mode()&fs.ModeNamedPipe == 0 {
		return err
	}
	for wait := shortestPipeWait; ; wait = min(2*wait, longestPipeWait) {
		state := []unix.PollFd{{Fd: int32(file.Fd())}}
		_, _ = unix.Poll(state, 0) // or else the next round tells
		switch unread, err := unix.IoctlGetUint32(int(file.Fd()), unix.TIOCINQ); {
		case err != nil || unread == 0:
			return err
		case state[0].Revents&unix.POLLERR != 0:
			return &fs.PathError{Op: "write", Path: file.Name(), Err: unix.EPIPE}
		case !pause.For(ctx, wait):
			return ctx.Err()
		}
	}
}

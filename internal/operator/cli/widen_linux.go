package cli

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// roomToStop holds a printer's buffer and the largest record, with every byte escaped.
const roomToStop = 2 << 20

// widen gives a pipe or a socket more room, as far as the system allows, which ends a write that is blocked on it.
func widen(out io.Writer) {
	file, ok := out.(*os.File)
	if !ok {
		return
	}
	raw, err := file.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { // without more room, the write just goes on waiting
		if size, err := unix.FcntlInt(fd, unix.F_GETPIPE_SZ, 0); err == nil {
			for more := roomToStop; more >= os.Getpagesize(); more /= 2 {
				if _, err := unix.FcntlInt(fd, unix.F_SETPIPE_SZ, size+more); err == nil {
					return
				}
			}
		} else if size, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF); err == nil {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, size+roomToStop)
		}
	})
}

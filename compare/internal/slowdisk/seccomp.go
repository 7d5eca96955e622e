package slowdisk

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// call is the kernel's struct seccomp_notif.
type call struct {
	id     uint64
	thread uint32
	_      uint32 // flags
	number int32
	_      uint32 // architecture
	_      uint64 // instruction pointer
	args   [6]uint64
}

// reply is the kernel's struct seccomp_notif_resp.
type reply struct {
	id    uint64
	_     int64 // the call's result
	_     int32 // its errno
	flags uint32
}

// listener receives the trapped calls. It stays open while any reply is owed.
type listener struct{ file *os.File }

// trap filters the calling thread, and every process that it starts from now on.
func trap(syscalls []uint32) (listener, error) {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // load the call's number
	for i, number := range syscalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jt: uint8(len(syscalls) - i)})
	}
	filter = append(filter,
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}

	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return listener{}, fmt.Errorf("prctl: %w", err)
	}
	// WAIT_KILLABLE_RECV keeps Go's preemption signals from restarting a held sync.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return listener{}, fmt.Errorf("seccomp, which needs Linux 5.19: %w", errno)
	}
	// Waking on the same core makes a trap cheaper. Kernels before 6.6 refuse, harmlessly.
	_ = unix.IoctlSetInt(int(fd), unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	return listener{os.NewFile(fd, "seccomp")}, nil
}

func (l listener) ioctl(request uintptr, arg unsafe.Pointer) bool {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, l.file.Fd(), request, uintptr(arg))
	return errno == 0
}

// next waits for a call. It returns false once nothing is left under the filter.
func (l listener) next() (call, bool) {
	for {
		// Older kernels never wake the ioctl when the last process goes, so poll first.
		poll := []unix.PollFd{{Fd: int32(l.file.Fd()), Events: unix.POLLIN}}
		if _, err := unix.Poll(poll, -1); err != nil {
			continue // a signal
		}
		if poll[0].Revents&unix.POLLIN == 0 {
			return call{}, false
		}
		var c call
		if l.ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&c)) {
			return c, true
		}
	}
}

// allow lets the kernel carry out the call. Like succeed, it can fail only if the caller has gone.
func (l listener) allow(c call) {
	l.ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&reply{id: c.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
}

// succeed makes the call return zero without being carried out.
func (l listener) succeed(c call) {
	l.ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&reply{id: c.id}))
}

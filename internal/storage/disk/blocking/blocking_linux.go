package blocking

import (
	"syscall"
	"time"
	"unsafe"
)

// The runtime promises to keep these two as they are: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// call may not grow its stack between the two, so neither may anything that it calls.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func call(trap, argument uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(trap, argument, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// Fdatasync is the system call of that name.
func Fdatasync(fd int) error {
	if errno := call(syscall.SYS_FDATASYNC, uintptr(fd)); errno != 0 {
		return errno
	}
	return nil
}

// Sleep waits in the kernel, as a sync does. A signal may end it early.
func Sleep(d time.Duration) {
	timeout := syscall.NsecToTimespec(d.Nanoseconds())
	_ = call(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)))
}

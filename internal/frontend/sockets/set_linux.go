package sockets

import (
	"errors"
	"iter"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Set is detached sockets, each with a value. One goroutine uses it.
type Set[T any] struct {
	epoll   int
	members map[int32]member[T]
	events  [256]unix.EpollEvent
	// alarm is a second epoll instance, which holds only the first. The runtime watches
	// this one, so that it hears of a packet only after Arm.
	alarm   *os.File
	alarmFD int
}

type member[T any] struct {
	socket *Socket
	value  T
}

// NewSet returns an empty Set, which calls ring once after each Arm, when a socket has
// something to read. Off Linux, it fails with errors.ErrUnsupported.
func NewSet[T any](ring func()) (*Set[T], error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	alarm, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(epoll))
	}
	err = errors.Join(unix.SetNonblock(alarm, true), unix.EpollCtl(alarm, unix.EPOLL_CTL_ADD, epoll, &unix.EpollEvent{}))
	s := &Set[T]{epoll: epoll, members: map[int32]member[T]{}, alarm: os.NewFile(uintptr(alarm), "alarm"), alarmFD: alarm}
	raw, rawErr := s.alarm.SyscallConn()
	// Setting a deadline fails if the runtime could not take the descriptor.
	if err = errors.Join(err, rawErr, s.alarm.SetDeadline(time.Time{})); err != nil {
		s.Close()
		return nil, err
	}
	go func() {
		var event [1]unix.EpollEvent
		_ = raw.Read(func(fd uintptr) (done bool) { // until Close
			if poll(int(fd), event[:]) > 0 {
				ring()
			}
			return false
		})
	}()
	return s, nil
}

// Add puts a detached socket in the set.
func (s *Set[T]) Add(socket *Socket, value T) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(socket.fd)}
	if err := unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, socket.fd, &event); err != nil {
		return err
	}
	s.members[event.Fd] = member[T]{socket, value}
	return nil
}

// Remove takes a socket out of the set.
func (s *Set[T]) Remove(socket *Socket) {
	_ = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_DEL, socket.fd, nil) // it fails only for a socket that is not in the set
	delete(s.members, int32(socket.fd))
}

// Len is the number of sockets.
func (s *Set[T]) Len() int { return len(s.members) }

// All yields every socket's value. The socket may be removed meanwhile.
func (s *Set[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, m := range s.members {
			if !yield(m.value) {
				return
			}
		}
	}
}

// Poll visits the sockets on which something has arrived since the last Poll, in the
// order of arrival. It does not wait.
func (s *Set[T]) Poll(visit func(T)) {
	for n := len(s.events); n == len(s.events); {
		n = poll(s.epoll, s.events[:])
		for _, event := range s.events[:n] {
			m := s.members[event.Fd]
			m.socket.readable = true
			m.socket.hungUp = m.socket.hungUp || event.Events&^unix.EPOLLIN != 0
			m.socket.reset = event.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0
			visit(m.value)
		}
	}
}

// Arm asks for one call of ring, which comes at once if Poll would visit a socket.
func (s *Set[T]) Arm() {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	// It allocates nothing, and both descriptors are open, so it cannot fail.
	_, _, _ = syscall.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(s.alarmFD), unix.EPOLL_CTL_MOD, uintptr(s.epoll), uintptr(unsafe.Pointer(&event)), 0, 0)
}

// Close leaves the sockets open.
func (s *Set[T]) Close() {
	s.alarm.Close()
	unix.Close(s.epoll)
}

// These calls never block, so they do not tell the runtime, which would wake its monitor thread.

func poll(epoll int, events []unix.EpollEvent) int {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func receive(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, 0) }
func send(fd int, p []byte) (int, error)    { return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// tcpClosed is the state of a connection that has been reset.
const tcpClosed = unix.BPF_TCP_CLOSE

// Silence is the time since a socket was connected, or since bytes last reached it, whether or not
// they were read. It is zero if the system does not say. It also brings Reset up to date.
func (s *Socket) Silence() (silence time.Duration) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				silence, s.reset = time.Duration(info.Last_data_recv)*time.Millisecond, info.State == tcpClosed
			}
		})
	}
	return silence
}

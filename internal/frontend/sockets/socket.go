// Package sockets lets one goroutine serve many connections, at times of its own choosing.
//
// The runtime wakes a thread and a goroutine for every packet, which costs a validator
// more than the request in it. A Socket can be taken away from the runtime and put in a
// Set, which says what has arrived only when it is asked.
package sockets

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ErrEmpty is from the Read of a detached Socket that has nothing to read. It is a
// temporary net.Error, so a TLS connection carries on after it.
var ErrEmpty error = syscall.EAGAIN

// A TLS peer can cause any amount of work for each byte of text, and others wait for the goroutine. So in one
// turn a detached Socket reads only so much, though it stays Readable, and is Blocked after so many writes.
const (
	MostTurnBytes  = 9 << 10
	mostTurnWrites = 8
)

// stream is a socket in the runtime's care.
type stream interface {
	io.ReadWriteCloser
	syscall.Conn
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// Socket is an ordinary net.Conn until it is detached. From then until it is attached
// again, no call blocks, deadlines mean nothing, and one goroutine at a time may use it.
type Socket struct {
	local, remote net.Addr
	attached      stream // nil while it is detached

	// moving is held while attached or fd changes, for the sake of Close and CloseRead.
	moving sync.Mutex
	fd     int
	// bare is set until it first has the options that the runtime gives a connection. Single answers need none of them.
	bare bool
	// readable is false once a read has emptied the socket. hungUp keeps it true, since
	// the end of the stream may have come with the last bytes.
	readable, hungUp bool
	reset            bool
	// unsent is what a Write could not send while detached.
	unsent []byte
	// These count the present turn's bytes read, and its writes.
	turnBytes, turnWrites int
	// heard is set by a detached Read that gets bytes, and patience is LimitOnceHeard's.
	heard    bool
	patience time.Duration

	// joined is set during Join. It has a lock since any goroutine may write, by closing a TLS connection.
	joining sync.Mutex
	joined  *[]byte
}

var noDeadline time.Time

// Detach takes the socket from the runtime. No other call may be under way. After an
// error, such as a lack of descriptors, it is still attached.
func (s *Socket) Detach() error {
	s.moving.Lock()
	defer s.moving.Unlock()
	raw, err := s.attached.SyscallConn()
	if err != nil {
		return err
	}
	// Only closing a descriptor makes the runtime let go of it.
	var copyErr error
	if err := raw.Control(func(fd uintptr) { s.fd, copyErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err != nil || copyErr != nil {
		return errors.Join(err, copyErr)
	}
	s.attached.Close()
	s.attached, s.readable, s.hungUp, s.heard = nil, false, false, false
	s.BeginTurn()
	return nil
}

// Attach gives the socket back to the runtime, and sends what is unsent by a deadline.
// It must not be in a Set.
func (s *Socket) Attach(deadline time.Time) error {
	unsent := s.unsent
	s.moving.Lock()
	file := os.NewFile(uintptr(s.fd), "socket")
	s.attached, s.unsent = file, nil
	if s.bare && file != nil { // a closed socket has no file
		if c, err := net.FileConn(file); err == nil { // without a spare descriptor, it does without them
			s.attached, s.bare = c.(stream), false
			file.Close()
		}
	}
	s.moving.Unlock()
	// This also fails if the runtime could not take it.
	if err := s.attached.SetWriteDeadline(deadline); err != nil || len(unsent) == 0 {
		return err
	}
	_, err := s.attached.Write(unsent)
	return err
}

// Detached reports whether the socket is out of the runtime's care.
func (s *Socket) Detached() bool { return s.attached == nil }

// Readable reports whether a detached socket may have something to read.
func (s *Socket) Readable() bool { return s.readable }

// HungUp reports whether a Set has seen the other end close.
func (s *Socket) HungUp() bool { return s.hungUp }

// Reset reports whether a Set or Silence has seen that no answer can reach the other end.
func (s *Socket) Reset() bool { return s.reset }

// Blocked reports whether a detached socket holds bytes that only Attach can send.
func (s *Socket) Blocked() bool { return len(s.unsent) > 0 }

// TakeHeard reports whether a detached socket has read any bytes since the last call.
func (s *Socket) TakeHeard() (heard bool) {
	heard, s.heard = s.heard, false
	return heard
}

// BeginTurn renews a detached socket's allowance.
func (s *Socket) BeginTurn() { s.turnBytes, s.turnWrites = 0, 0 }

// TurnBytes is how much a detached socket has read in this turn.
func (s *Socket) TurnBytes() int { return s.turnBytes }

// LimitOnceHeard makes the next bytes that an attached socket reads set its read deadline
// to some time after them. Zero undoes that.
func (s *Socket) LimitOnceHeard(patience time.Duration) { s.patience = patience }

// Unheard reports that no bytes have come since LimitOnceHeard set a limit.
func (s *Socket) Unheard() bool { return s.patience > 0 }

func (s *Socket) Read(p []byte) (int, error) {
	if s.attached != nil {
		n, err := s.attached.Read(p)
		if n > 0 && err == nil && s.patience > 0 {
			err, s.patience = s.attached.SetReadDeadline(time.Now().Add(s.patience)), 0
		}
		if s.Unheard() && errors.Is(err, os.ErrDeadlineExceeded) {
			err = os.ErrDeadlineExceeded // TLS carries on after this, but not after the PathError that a file wraps it in
		}
		return n, err
	}
	if !s.readable || s.turnBytes == MostTurnBytes {
		return 0, ErrEmpty
	}
	p = p[:min(len(p), MostTurnBytes-s.turnBytes)]
	n, err := receive(s.fd, p)
	s.turnBytes += n
	s.readable = err == nil && (n == len(p) || s.hungUp)
	if s.heard = s.heard || n > 0; n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// maxUnsent is far more than one answer. A TLS peer can ask for writes without end.
const maxUnsent = 16 << 10

func (s *Socket) Write(p []byte) (n int, err error) {
	if s.attached != nil {
		if s.addToJoined(p) {
			return len(p), nil
		}
		return s.attached.Write(p)
	}
	if s.turnWrites++; !s.Blocked() && s.turnWrites <= mostTurnWrites {
		if n, err = send(s.fd, p); err != nil && !errors.Is(err, syscall.EAGAIN) {
			return 0, err
		}
	}
	if len(s.unsent)+len(p)-n > maxUnsent {
		return n, io.ErrShortWrite
	}
	s.unsent = append(s.unsent, p[n:]...)
	return len(p), nil
}

// Join gathers what write gives an attached socket in an empty buffer, and sends it at once. TLS makes a system call for every 16 KiB.
func (s *Socket) Join(buffer *[]byte, write func() error) error {
	s.setJoined(buffer)
	err := write()
	if s.setJoined(nil); err == nil {
		_, err = s.attached.Write(*buffer)
	}
	return err
}

func (s *Socket) setJoined(buffer *[]byte) {
	s.joining.Lock()
	defer s.joining.Unlock()
	s.joined = buffer
}

func (s *Socket) addToJoined(p []byte) bool {
	s.joining.Lock()
	defer s.joining.Unlock()
	if s.joined != nil {
		*s.joined = append(*s.joined, p...)
	}
	return s.joined != nil
}

// Close closes the socket, which must not be in a Set.
func (s *Socket) Close() error {
	s.moving.Lock()
	attached, fd := s.attached, s.fd
	s.fd = -1
	s.moving.Unlock()
	if attached != nil {
		return attached.Close()
	}
	return syscall.Close(fd)
}

// CloseRead wakes its reader with the end of the stream. Any goroutine may call it, at any time.
func (s *Socket) CloseRead() (err error) {
	s.moving.Lock()
	defer s.moving.Unlock()
	if s.attached == nil {
		return unix.Shutdown(s.fd, unix.SHUT_RD)
	}
	raw, err := s.attached.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) { err = unix.Shutdown(int(fd), unix.SHUT_RD) })
	return errors.Join(controlErr, err)
}

// descriptor is a detached socket, which has nobody to wait for it.
type descriptor int

func (d descriptor) Control(use func(uintptr)) error {
	use(uintptr(d))
	return nil
}

func (descriptor) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (descriptor) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

// SyscallConn allows only Control while the socket is detached.
func (s *Socket) SyscallConn() (syscall.RawConn, error) {
	if s.attached == nil {
		return descriptor(s.fd), nil
	}
	return s.attached.SyscallConn()
}

func (s *Socket) LocalAddr() net.Addr  { return s.local }
func (s *Socket) RemoteAddr() net.Addr { return s.remote }

func (s *Socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *Socket) SetReadDeadline(t time.Time) error {
	if s.attached == nil {
		return nil
	}
	return s.attached.SetReadDeadline(t)
}

func (s *Socket) SetWriteDeadline(t time.Time) error {
	if s.attached == nil {
		return nil
	}
	return s.attached.SetWriteDeadline(t)
}

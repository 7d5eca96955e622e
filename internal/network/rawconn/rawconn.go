// Package rawconn reads and writes TCP connections without telling Go's scheduler of
// each system call.
//
// A socket of the net package never blocks, yet each call on it wakes the runtime's
// monitor thread, which then polls every 20 µs for a while. In a process that is
// often idle, that was a seventh of all its CPU time.
package rawconn

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
)

// Conn is a net.TCPConn on which at most one read and one write run at a time.
type Conn struct {
	*net.TCPConn
	raw syscall.RawConn

	in, out call
	// These are made once, since a closure for each call would be garbage.
	read, write func(fd uintptr) (done bool)
}

// call is the state of a read or a write.
type call struct {
	buffer []byte
	done   int
	errno  syscall.Errno
	wait   bool
}

// Wrap takes over an open connection.
func Wrap(tcp *net.TCPConn) *Conn {
	raw, _ := tcp.SyscallConn() // it fails only for the zero TCPConn
	c := &Conn{TCPConn: tcp, raw: raw}
	c.read, c.write = c.readReady, c.writeReady
	return c
}

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.in = call{buffer: p}
	n, err := c.finish("read", &c.in, c.raw.Read(c.read))
	if n == 0 {
		err = cmp.Or(err, io.EOF)
	}
	return n, err
}

func (c *Conn) readReady(fd uintptr) bool {
	for in := &c.in; ; {
		if in.done, in.errno = read(fd, in.buffer); in.errno != syscall.EINTR {
			return in.errno != syscall.EAGAIN
		}
	}
}

func (c *Conn) Write(p []byte) (int, error) {
	c.out = call{buffer: p, wait: true}
	return c.finish("write", &c.out, c.raw.Write(c.write))
}

// WriteSome writes as much as the kernel takes at once, which may be nothing.
func (c *Conn) WriteSome(p []byte) (int, error) {
	c.out = call{buffer: p}
	return c.finish("write", &c.out, c.raw.Write(c.write))
}

func (c *Conn) writeReady(fd uintptr) bool {
	for out := &c.out; out.done < len(out.buffer); {
		switch n, errno := write(fd, out.buffer[out.done:]); errno {
		case 0, syscall.EINTR:
			out.done += n
		case syscall.EAGAIN:
			return !out.wait
		default:
			out.errno = errno
			return true
		}
	}
	return true
}

// finish gives errors the form that the net package's have.
func (c *Conn) finish(op string, call *call, err error) (int, error) {
	if call.buffer = nil; err == nil && call.errno != 0 {
		err = &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, call.errno)}
	}
	return call.done, err
}

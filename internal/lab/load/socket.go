package load

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/poll"
)

// socket is a TCP connection that starts under Go's own poller, for the
// handshakes. Once detached it never blocks: Read fails with EAGAIN, which
// crypto/tls takes as temporary, and Write keeps what does not fit.
type socket struct {
	net.Conn
	fd     int // -1 until detached
	unsent []byte
}

func (s *socket) Read(into []byte) (int, error) {
	if s.fd < 0 {
		return s.Conn.Read(into)
	}
	n, err := unix.Read(s.fd, into)
	if n <= 0 {
		return 0, cmp.Or(err, io.EOF)
	}
	return n, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if s.fd < 0 {
		return s.Conn.Write(data)
	}
	var sent int
	if len(s.unsent) == 0 {
		var err error
		if sent, err = s.write(data); err != nil {
			return 0, err
		}
	}
	s.unsent = append(s.unsent, data[sent:]...)
	return len(data), nil
}

func (s *socket) flush() error {
	sent, err := s.write(s.unsent)
	if sent == len(s.unsent) {
		s.unsent = s.unsent[:0]
	} else {
		s.unsent = s.unsent[sent:]
	}
	return err
}

func (s *socket) write(data []byte) (int, error) {
	n, err := unix.Write(s.fd, data)
	if errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	return max(n, 0), err
}

// connection is a keep-alive connection, with at most one request in flight.
type connection struct {
	socket   socket
	stream   io.ReadWriter // the socket, or TLS over it
	endpoint int
	request  *request
	partial  []byte // the start of an answer
}

// dial returns a detached connection. With greet it makes a first request,
// since servers soon close a connection that has made none.
func dial(to Endpoint, greet bool) (*connection, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	conn, err := dialer.Dial("tcp", to.Address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	tcp := conn.(*net.TCPConn)
	// A reset on close leaves no TIME_WAIT, so timeouts cannot use up the ports.
	if err := errors.Join(tcp.SetLinger(0), tcp.SetDeadline(time.Now().Add(4*dialTimeout))); err != nil {
		return nil, err
	}
	c := &connection{socket: socket{Conn: conn, fd: -1}}
	c.stream = &c.socket
	if to.TLS != nil {
		secure := tls.Client(&c.socket, to.TLS)
		if err := secure.Handshake(); err != nil {
			return nil, err
		}
		c.stream = secure
	}
	if greet {
		if _, err := fmt.Fprintf(c.stream, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", api.PathHealth, to.Address); err != nil {
			return nil, err
		}
		if err := new(fasthttp.Response).ReadLimitBody(bufio.NewReader(c.stream), maxAnswerBytes); err != nil {
			return nil, err
		}
	}
	c.socket.fd, err = poll.Detach(tcp)
	return c, err
}

// read appends what has arrived. The error is nil if the connection is still open.
func (c *connection) read(into []byte) ([]byte, error) {
	const leastRoom = 16 << 10
	for {
		into = slices.Grow(into, leastRoom)
		n, err := c.stream.Read(into[len(into):cap(into)])
		into = into[:len(into)+n]
		if errors.Is(err, unix.EAGAIN) {
			return into, nil
		}
		// The poller reports what is left in a socket, but not what TLS holds.
		if err != nil || c.stream == &c.socket || len(into) > maxAnswerBytes {
			return into, err
		}
	}
}

package load

import (
	"bufio"
	"crypto/tls"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/segmentio/encoding/json"
	"github.com/valyala/fasthttp"

	"github.com/weirlog/weir/api"
)

const (
	headerBytes    = 1024
	maxAnswerBytes = 8 << 20
)

// connection is a keep-alive connection and the goroutine that signs, sends and
// reads for it, which spreads that work over all cores.
type connection struct {
	shard    *shard
	next     chan *request
	endpoint int

	socket atomic.Pointer[net.TCPConn] // nil while hung up
	raw    syscall.RawConn
	stream net.Conn // the socket, or TLS over it
	reader *bufio.Reader

	peek   func(fd uintptr) // made once, so that a probe allocates nothing
	peeked [1]byte
	dead   bool

	scribe     scribe
	body, wire []byte
	response   fasthttp.Response
	batch      api.BatchResult
}

func (c *connection) exchange(r *request) {
	s := c.shard
	c.encode(s.endpoints.list[r.endpoint].Address, c.scribe.sign(s, r))
	if (c.endpoint != r.endpoint || !c.alive()) && !c.dial(r.endpoint) {
		s.reroute(r)
		return
	}
	r.sent = s.now()
	if err := c.roundTrip(s.start.Add(r.deadline)); err != nil {
		c.hangUp()
		if s.now() >= r.deadline {
			s.finishAll(r, timedOut)
		} else {
			s.finishAll(r, closed)
		}
		return
	}
	if c.response.ConnectionClose() {
		c.hangUp()
	}
	c.decode(r)
}

func (c *connection) roundTrip(deadline time.Time) error {
	if err := c.stream.SetDeadline(deadline); err != nil {
		return err
	}
	if _, err := c.stream.Write(c.wire); err != nil {
		return err
	}
	return c.response.ReadLimitBody(c.reader, maxAnswerBytes)
}

// greet makes a first request, since servers soon close a connection that has
// made none. It reports whether there was an answer.
func (c *connection) greet() bool {
	c.wire = fmt.Appendf(c.wire[:0], "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", api.PathHealth, c.shard.endpoints.list[c.endpoint].Address)
	err := c.roundTrip(time.Now().Add(dialTimeout))
	if err != nil || c.response.ConnectionClose() {
		c.hangUp()
	}
	return err == nil
}

// decode finishes the request. Any answer that is not a validator's, such as a
// proxy's 502 or 504, leaves the outcome unknown.
func (c *connection) decode(r *request) {
	if len(r.writes) > 1 && c.response.StatusCode() == fasthttp.StatusOK {
		clear(r.results)
		c.batch.Results = r.results[:0]
		_, err := json.Parse(c.response.Body(), &c.batch, json.ZeroCopy)
		if err != nil || len(c.batch.Results) != len(r.results) {
			c.shard.finishAll(r, proxyError)
			return
		}
		copy(r.results, c.batch.Results)
		for i := range r.results {
			normalize(&r.results[i])
		}
		c.shard.finish(r)
		return
	}
	result := &r.results[0]
	if _, err := json.Parse(c.response.Body(), result, json.ZeroCopy); err != nil {
		*result = proxyError
	}
	normalize(result)
	c.shard.finishAll(r, *result)
}

func normalize(result *api.Result) {
	switch result.Outcome {
	case api.Committed, api.Refused, api.Unknown, api.Invalid:
	default:
		*result = proxyError
	}
}

func (c *connection) encode(host string, writes []api.Write) {
	path := api.PathWrite
	if len(writes) == 1 {
		c.body = appendWrite(c.body[:0], &writes[0])
	} else {
		path = api.PathWrites
		c.body = append(c.body[:0], `{"writes":[`...)
		for i := range writes {
			c.body = append(appendWrite(c.body, &writes[i]), ',')
		}
		c.body = append(c.body[:len(c.body)-1], "]}"...)
	}
	wire := append(append(c.wire[:0], "POST "...), path...)
	wire = append(append(wire, " HTTP/1.1\r\nHost: "...), host...)
	wire = append(wire, "\r\nContent-Type: application/json\r\nContent-Length: "...)
	wire = append(strconv.AppendInt(wire, int64(len(c.body)), 10), "\r\n\r\n"...)
	c.wire = append(wire, c.body...)
}

// appendWrite is json.Marshal without its garbage. No valid name needs escaping.
func appendWrite(dst []byte, w *api.Write) []byte {
	dst = append(append(dst, `{"gateway":"`...), w.Gateway...)
	dst = hex.AppendEncode(append(dst, `","id":"`...), w.ID[:4])
	for _, part := range [...][]byte{w.ID[4:6], w.ID[6:8], w.ID[8:10], w.ID[10:]} {
		dst = hex.AppendEncode(append(dst, '-'), part)
	}
	dst = base64.StdEncoding.AppendEncode(append(dst, `","payload":"`...), w.Payload)
	dst = base64.StdEncoding.AppendEncode(append(dst, `","signature":"`...), w.Signature)
	return append(dst, `"}`...)
}

// alive reports false if the other end closed while the connection was idle.
// Without it, a dead proxy would put one write in doubt for each connection.
func (c *connection) alive() bool {
	return c.socket.Load() != nil && c.raw.Control(c.peek) == nil && !c.dead
}

func (c *connection) peekSocket(fd uintptr) {
	n, _, err := syscall.Recvfrom(int(fd), c.peeked[:], syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	c.dead = n <= 0 && !errors.Is(err, syscall.EAGAIN)
}

// dial reports whether it connected, and otherwise shuns the endpoint.
func (c *connection) dial(endpoint int) bool {
	c.hangUp()
	c.endpoint = endpoint
	began := time.Now()
	if err := c.connect(c.shard.endpoints.list[endpoint]); err != nil {
		c.hangUp()
		c.shard.endpoints.shun(endpoint, time.Since(began))
		return false
	}
	if c.reader == nil {
		c.reader, c.peek = bufio.NewReaderSize(nil, headerBytes), c.peekSocket
	}
	c.reader.Reset(c.stream)
	return true
}

func (c *connection) connect(to Endpoint) error {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	conn, err := dialer.Dial("tcp", to.Address)
	if err != nil {
		return err
	}
	socket := conn.(*net.TCPConn)
	c.socket.Store(socket)
	c.stream = socket
	if c.raw, err = socket.SyscallConn(); err != nil {
		return err
	}
	// A reset on close leaves no TIME_WAIT, so timeouts cannot use up the ports.
	if err := socket.SetLinger(0); err != nil || to.TLS == nil {
		return err
	}
	if err := socket.SetDeadline(time.Now().Add(4 * dialTimeout)); err != nil {
		return err
	}
	secure := tls.Client(socket, to.TLS)
	c.stream = secure
	return secure.Handshake()
}

// hangUp may be called from any goroutine, to end an exchange.
func (c *connection) hangUp() {
	if socket := c.socket.Swap(nil); socket != nil {
		socket.Close()
	}
}

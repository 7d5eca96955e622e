package kafka

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/protocol/node"
)

const (
	// maxRequestBytes fits a fetch or an assignment of api.MaxShards. Produce and OffsetCommit are parsed as they arrive, and may be larger.
	maxRequestBytes = 128 << 10
	// maxLoginBytes is for a client that has shown no token yet. Those requests hold no lists.
	maxLoginBytes = 1 << 10
	loginTime     = 10 * time.Second
	// sendPieceBytes is what a client must take within each limits.SendTimeout.
	sendPieceBytes = 128 << 10

	// For each byte of a request, kmsg may allocate parsingCost, since it believes a list's length
	// up to the bytes that remain. A request that proves whole holds parsedCost, with its response.
	parsingCost, parsedCost = 160, 64
)

var (
	errTooLarge = fmt.Errorf("the request is over %d bytes, or %d before the login", maxRequestBytes, maxLoginBytes)
	errNoLogin  = errors.New("the client must first log in by SASL PLAIN, with a read token as its password")
)

// conn is one client's connection. As in Kafka, its requests are answered one at a time.
type conn struct {
	*Server
	socket *limits.Conn
	in     *bufio.Reader
	// memory is what the present request and its response hold, which is held bytes.
	memory limits.Lease
	held   int

	login   loginStep
	loginBy time.Time
	identity

	// bareToken and askedForLatest tell which earliest offset its client can bear.
	bareToken, askedForLatest bool
	// getsMarkers is about its last fetch. isSarama allows them in any version, and mayBeLibrdkafka limits them.
	getsMarkers, isSarama, mayBeLibrdkafka bool

	partitions map[api.Shard]*partition
	// ahead, if set, is to run once the response has been sent.
	ahead func()
	// preparedFor is the byteLimit by which it last read ahead.
	preparedFor int
	// confirmed is when the validator last proved to be current, and drained when a fetch last took all that there was.
	confirmed, drained time.Time
	// ports are those that served readers when it was confirmed.
	ports map[string]node.KafkaPort
}

func (s *Server) serve(socket *limits.Conn) {
	c := &conn{Server: s, socket: socket, in: bufio.NewReader(socket), memory: s.options.Budget.Bytes.Lease(), loginBy: time.Now().Add(loginTime)}
	defer socket.Close()
	defer context.AfterFunc(s.running, func() { socket.Socket().Close() })()
	defer c.keepOnly(nil)
	var err error
	for err == nil {
		err = c.exchange()
		c.memory.Release()
		if c.held = 0; err == nil && c.ahead != nil {
			c.ahead()
			c.ahead = nil
			c.expirePrepared()
		}
	}
	if !errors.Is(err, io.EOF) && !errors.As(err, new(net.Error)) && s.running.Err() == nil {
		s.warn("closed a Kafka client's connection", "client", socket.RemoteAddr(), "cause", err)
	}
}

// expirePrepared frees what was read ahead, unless a request soon follows.
func (c *conn) expirePrepared() {
	c.expect(preparedLife)
	if _, err := c.in.Peek(1); err != nil { // any but a timeout comes again
		c.dropPrepared()
		c.memory.Release()
		c.held = 0
	}
}

// exchange answers one request. After an error the connection must close.
func (c *conn) exchange() error {
	c.expect(limits.IdleTimeout)
	length := fieldReader{from: c.in}
	frame := &io.LimitedReader{R: c.in, N: int64(uint32(length.int32()))}
	if length.err != nil {
		return length.err
	}
	c.expect(limits.ReceiveTimeout)
	if c.login != loggedIn && frame.N > maxLoginBytes {
		return errTooLarge
	} else if c.login == awaitsBareToken {
		return c.takeBareToken(frame)
	}
	h, err := readHeader(frame)
	if err != nil {
		return err
	}
	response, err := c.answer(h, frame)
	if response != nil {
		out := limits.GetBuffer(c.held / fetchedCost)
		defer limits.PutBuffer(out)
		*out = h.appendFrame(*out, response)
		c.recycleBatches()
		err = errors.Join(err, c.send(*out))
	}
	return err
}

// expect sets the time for the next reads, which fail anyway if it cannot be set.
func (c *conn) expect(patience time.Duration) {
	deadline := c.loginBy
	if c.login == loggedIn {
		deadline = time.Now().Add(patience)
	}
	_ = c.socket.SetDeadline(deadline) // a TLS handshake writes too
}

// send gives each piece its own time, so that a thin line gets a large answer too.
func (c *conn) send(frame []byte) error {
	for piece := range slices.Chunk(frame, sendPieceBytes) {
		if err := c.socket.SetWriteDeadline(time.Now().Add(limits.SendTimeout)); err != nil {
			return err
		}
		if _, err := c.socket.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) hold(bytes int) bool {
	if c.held+bytes > limits.Allowance && !c.mayHold(bytes) || !c.memory.Grow(bytes) {
		return false
	}
	c.held += bytes
	return true
}

// answer may return a last response with its error.
func (c *conn) answer(h header, frame *io.LimitedReader) (kmsg.Response, error) {
	switch {
	case h.Key == kmsg.ApiVersions:
		return listVersions(h), c.meetClient(h, frame)
	case !h.served():
		return nil, fmt.Errorf("%v is not served", h)
	case c.login == loggedIn:
		if err := c.svc.Authorize(c.token, api.RoleRead); err != nil {
			return nil, err
		}
	case h.Key != kmsg.SASLHandshake && h.Key != kmsg.SASLAuthenticate:
		return nil, errNoLogin
	}
	if h.Key == kmsg.Produce {
		return c.refuseProduce(h, frame)
	}
	request, err := c.readRequest(h, frame)
	if err != nil {
		return nil, err
	}
	switch r := request.(type) {
	case *kmsg.SASLHandshakeRequest:
		return c.handshake(r)
	case *kmsg.SASLAuthenticateRequest:
		return c.authenticate(r)
	case *kmsg.MetadataRequest:
		return c.metadata(r)
	case *kmsg.FindCoordinatorRequest:
		return c.findCoordinator(r), nil
	case *kmsg.ListOffsetsRequest:
		return c.listOffsets(r, h.KafkaPython), nil
	case *kmsg.FetchRequest:
		c.getsMarkers = r.Version >= markersFrom || c.isSarama || h.Sarama
		return c.fetch(r)
	case *kmsg.JoinGroupRequest:
		return c.joinGroup(r, c.identity), nil
	case *kmsg.SyncGroupRequest:
		return c.syncGroup(r), nil
	case *kmsg.HeartbeatRequest:
		return c.heartbeat(r, c.token), nil
	case *kmsg.LeaveGroupRequest:
		return c.leaveGroup(r, c.token), nil
	case *kmsg.OffsetCommitRequest:
		return c.commitOffsets(r), nil
	default:
		return c.fetchOffsets(r.(*kmsg.OffsetFetchRequest)), nil
	}
}

func (c *conn) readRequest(h header, frame *io.LimitedReader) (kmsg.Request, error) {
	if h.Key == kmsg.OffsetCommit {
		return c.readCommit(h, frame)
	}
	size := int(frame.N)
	if size > maxRequestBytes {
		return nil, errTooLarge
	}
	if c.login == loggedIn && !c.hold(size*parsedCost) {
		return nil, limits.ErrBytes
	}
	rest := make([]byte, size)
	if _, err := io.ReadFull(frame, rest); err != nil {
		return nil, err
	}
	if briefly := size * parsingCost; c.login == loggedIn && briefly > maxRequestBytes {
		if !c.mayHold(briefly) || !c.memory.Grow(briefly) {
			return nil, limits.ErrBytes
		}
		defer c.memory.Shrink(briefly)
	}
	return h.parse(rest)
}

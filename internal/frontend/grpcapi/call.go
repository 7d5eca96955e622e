package grpcapi

import (
	"context"
	"errors"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/frontend/bearer"
	"github.com/weirlog/weir/internal/frontend/limits"
)

var (
	errNotReading = status.Error(codes.Aborted, "the client stopped reading what it was sent")
	errNoRequest  = api.Errorf(api.Malformed, "the call ended with no request")
)

// call is one call of a Weir method.
type call struct {
	*Server
	stream  grpc.ServerStream
	link    *link
	metered *stream
	log     []byte // the one that the caller names, if any
	inParts bool   // whether writes are answered in parts

	sendMu sync.Mutex
	// sends is raised before and after each send, so it is odd during one.
	sends atomic.Uint64
}

func (s *Server) handler(method func(*call) error) grpc.StreamHandler {
	return func(_ any, stream grpc.ServerStream) error {
		c := &call{Server: s, stream: stream, link: linkOf(stream.Context()), log: namedLog(stream.Context())}
		c.meter(stream.Context())
		defer c.link.measure(func(m *meter) { m.letGo(c.metered) })
		err := method(c)
		if epoch := c.epoch(); epoch != 0 {
			// Neither a record nor an error has a field for it.
			stream.SetTrailer(metadata.Pairs(api.HeaderEpoch, strconv.FormatUint(epoch, 10)))
		}
		if cause, ok := errors.AsType[*api.Error](err); ok {
			return weirpb.FromError(cause)
		}
		if _, ok := status.FromError(err); !ok {
			s.failures.Do(func() { s.Log.Error("a call failed unexpectedly", "cause", err) })
			return status.Error(codes.Internal, "the validator failed; its log has the cause")
		}
		return err
	}
}

// meter makes the handler a user of its stream, since a reset frees nothing while it runs.
func (c *call) meter(ctx context.Context) {
	c.metered = ctx.Value(meteredKey{}).(*stream)
	c.link.measure(func(m *meter) { m.use(c.metered) })
}

// context ends when the call does or the server stops.
func (c *call) context() (context.Context, func()) {
	ctx, cancel := context.WithCancel(c.stream.Context())
	detach := context.AfterFunc(c.running, cancel)
	return ctx, func() {
		detach()
		cancel()
	}
}

func (c *call) authorization() string {
	if values := metadata.ValueFromIncomingContext(c.stream.Context(), "authorization"); len(values) == 1 {
		return values[0]
	}
	return ""
}

// receiveRead checks the log and the token of a read, and only then takes in its request.
func (c *call) receiveRead(request any) error {
	if cause := c.checkLog(false); cause != nil {
		return cause
	}
	if err := bearer.Authorize(c.svc, c.authorization(), api.RoleRead); err != nil {
		return err
	}
	c.link.standing.Prove()
	return c.receiveOnly(request)
}

// receiveOnly takes the one message of a call.
func (c *call) receiveOnly(request any) error {
	err := c.receiveNext(request)
	if errors.Is(err, io.EOF) {
		return errNoRequest
	}
	return err
}

// receiveNext blames the client for a message that is cut short, to which gRPC gives no status.
func (c *call) receiveNext(request any) error {
	err := c.stream.RecvMsg(request)
	if _, hasStatus := status.FromError(err); hasStatus || errors.Is(err, io.EOF) {
		return err
	}
	return api.Errorf(api.Malformed, "the request could not be read: %v", err)
}

// sendMessage is send for a generated message.
func (c *call) sendMessage(message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return c.send(&encoded)
}

// send sends the one message that pieces hold, and takes their buffers. It is
// safe for concurrent use.
func (c *call) send(pieces ...*[]byte) error {
	message := make(mem.BufferSlice, len(pieces))
	var charges []*charge
	for i, piece := range pieces {
		p := c.link.outgoing(piece)
		if message[i] = p.Buffer; p.charge != nil {
			charges = append(charges, p.charge)
		}
	}
	if len(charges) == 0 {
		c.link.measure(func(m *meter) { m.add(c.metered, &c.metered.unsent, answerBytes+prefixBytes+message.Len()) })
	}
	c.sendMu.Lock()
	defer c.sendMu.Unlock()
	c.sends.Add(1)
	defer c.sends.Add(1)
	err := c.stream.SendMsg(message)
	if c.stream.Context().Err() != nil {
		// The transport drops a message that reaches it just after its call has
		// ended, and never hands those buffers back.
		for _, unsent := range charges {
			unsent.release()
		}
	}
	return err
}

// watch runs body, but ends the call if one send stays blocked for between half
// of patience and all of it. A send has no deadline: only the handler's return
// wakes it, and body then finishes by itself.
func (c *call) watch(patience time.Duration, body func() error) error {
	finished := make(chan error, 1)
	go func() { finished <- body() }()

	ticker := time.NewTicker(patience / 2)
	defer ticker.Stop()
	stopping := c.running.Done()
	for before := uint64(0); ; {
		select {
		case err := <-finished:
			return err
		case <-stopping:
			stopping, before = nil, 0
			ticker.Reset(limits.Farewell)
		case <-ticker.C:
			now := c.sends.Load()
			if now%2 == 1 && now == before {
				return errNotReading
			}
			before = now
		}
	}
}

package grpctransport

import (
	"context"
	"fmt"
	"strconv"
	"sync"

	"google.golang.org/grpc"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/network/writepb"
)

var rawCodec = grpc.ForceCodecV2(writepb.RawCodec{})

func (t *transport) Write(ctx context.Context, writes []api.Write) ([]api.Result, uint64, error) {
	epoch, _ := strconv.ParseUint(client.EpochOf(ctx), 10, 64) // zero for none
	return t.write(ctx, writepb.Head{Order: api.Order{Epoch: epoch}}, writes)
}

func (t *transport) WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	return t.write(ctx, writepb.Head{Order: order, Ordered: true}, writes)
}

func (t *transport) write(ctx context.Context, head writepb.Head, writes []api.Write) ([]api.Result, uint64, error) {
	if err := t.connect(ctx); err != nil {
		return nil, 0, err
	}
	defer t.uploading()()
	return t.writes.get(t.weir, client.LogOf(ctx)).exchange(ctx, head, writes)
}

func encode(head writepb.Head, writes []api.Write) *[]byte {
	size := writepb.MaxWriteBytes
	for i := range writes {
		size += len(writes[i].Payload) + writepb.MaxWriteBytes
	}
	message := writepb.Messages.Get(size)
	*message = writepb.AppendHead((*message)[:0], head)
	for i := range writes {
		*message = writepb.AppendWrite(*message, &writes[i])
	}
	return message
}

// streamHolder keeps one write stream open, and replaces it once it breaks.
type streamHolder struct {
	mu      sync.Mutex
	current *stream
}

// get takes the log to name, which is the same for all of a client's writes.
func (h *streamHolder) get(weir weirpb.WeirClient, log string) *stream {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.current == nil || h.current.ctx.Err() != nil {
		h.current = openStream(weir, log)
	}
	return h.current
}

// stream carries the requests of many callers, and matches answers to them by tag.
type stream struct {
	ctx context.Context
	// requests has no buffer: a request waits with its caller, or is on the wire.
	requests chan *[]byte

	mu      sync.Mutex
	lastTag uint64
	waiting map[uint64]chan *writepb.Answer
}

func openStream(weir weirpb.WeirClient, log string) *stream {
	ctx, fail := context.WithCancelCause(naming(context.Background(), log))
	s := &stream{ctx: ctx, requests: make(chan *[]byte), waiting: map[uint64]chan *writepb.Answer{}}
	go func() { fail(s.run(weir)) }()
	return s
}

// run serves the stream until it breaks.
func (s *stream) run(weir weirpb.WeirClient) error {
	wire, err := weir.WriteInParts(s.ctx, rawCodec)
	if err != nil {
		return err
	}
	go s.send(wire)
	for message := []byte(nil); ; {
		answer := new(writepb.Answer)
		if err := wire.RecvMsg(&message); err != nil {
			return err
		} else if err := answer.Parse(message); err != nil {
			return err
		}
		s.mu.Lock()
		select {
		case s.waiting[answer.Tag] <- answer:
		default: // its caller has given up
		}
		s.mu.Unlock()
	}
}

func (s *stream) send(wire grpc.ClientStream) {
	for {
		select {
		case request := <-s.requests:
			if wire.SendMsg(request) != nil {
				return // RecvMsg reports why
			}
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *stream) exchange(ctx context.Context, head writepb.Head, writes []api.Write) ([]api.Result, uint64, error) {
	var parts chan *writepb.Answer
	head.Tag, parts = s.expect()
	defer s.forget(head.Tag)
	request, results := encode(head, writes), make([]api.Result, len(writes))
	for requests := s.requests; ; {
		select {
		case requests <- request:
			requests = nil
		case answer := <-parts:
			if err := endpoint.TakePart(ctx, &answer.Part, results); err != nil || answer.Last {
				return results, answer.Epoch, err
			}
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		case <-s.ctx.Done():
			if len(parts) > 0 {
				continue
			}
			if writepb.Stopped(context.Cause(s.ctx)) {
				return nil, 0, writepb.ErrStopping
			}
			// Any other status speaks of no one request, so it must not read as a refusal of this one.
			return nil, 0, fmt.Errorf("the write stream broke: %w", context.Cause(s.ctx))
		}
	}
}

func (s *stream) expect() (tag uint64, parts chan *writepb.Answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastTag++
	parts = make(chan *writepb.Answer, 2)
	s.waiting[s.lastTag] = parts
	return s.lastTag, parts
}

func (s *stream) forget(tag uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.waiting, tag)
}

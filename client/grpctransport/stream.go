package grpctransport

import (
	"context"
	"fmt"
	"strconv"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
)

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
	ctx  context.Context
	fail context.CancelCauseFunc
	// requests has no buffer: a request waits with its caller, or is on the wire.
	requests chan *weirpb.WriteRequest

	mu      sync.Mutex
	lastTag uint64
	waiting map[uint64]chan *weirpb.WriteResponse
}

func openStream(weir weirpb.WeirClient, log string) *stream {
	ctx, fail := context.WithCancelCause(naming(context.Background(), log))
	s := &stream{
		ctx:      ctx,
		fail:     fail,
		requests: make(chan *weirpb.WriteRequest),
		waiting:  map[uint64]chan *weirpb.WriteResponse{},
	}
	go func() { fail(s.run(weir)) }()
	return s
}

// run serves the stream until it breaks.
func (s *stream) run(weir weirpb.WeirClient) error {
	wire, err := weir.WriteStream(s.ctx)
	if err != nil {
		return err
	}
	go s.send(wire)
	for {
		answer, err := wire.Recv()
		if err != nil {
			return err
		}
		if caller := s.forget(answer.GetTag()); caller != nil {
			caller <- answer
		}
	}
}

func (s *stream) send(wire weirpb.Weir_WriteStreamClient) {
	for {
		select {
		case request := <-s.requests:
			if wire.Send(request) != nil {
				return // Recv reports why
			}
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *stream) exchange(ctx context.Context, writes []api.Write) (*weirpb.WriteResponse, error) {
	tag, answered := s.expect()
	defer s.forget(tag)
	request := weirpb.FromWrites(tag, writes)
	request.Epoch, _ = strconv.ParseUint(client.EpochOf(ctx), 10, 64) // zero for none
	for requests := s.requests; ; {
		select {
		case requests <- request:
			requests = nil
		case answer := <-answered:
			return answer, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.ctx.Done():
			// The stream's status speaks of no one request, so it must not read
			// as a refusal of this one.
			return nil, fmt.Errorf("the write stream broke: %w", context.Cause(s.ctx))
		}
	}
}

func (s *stream) expect() (tag uint64, answered chan *weirpb.WriteResponse) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastTag++
	answered = make(chan *weirpb.WriteResponse, 1)
	s.waiting[s.lastTag] = answered
	return s.lastTag, answered
}

func (s *stream) forget(tag uint64) chan *weirpb.WriteResponse {
	s.mu.Lock()
	defer s.mu.Unlock()
	answered := s.waiting[tag]
	delete(s.waiting, tag)
	return answered
}

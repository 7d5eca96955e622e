package edge

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/writepb"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

const (
	// A stream whose validator does not read holds so much for so long, and refuses the rest.
	queueBytes, queueWait = 2 * api.MaxRequestBytes, 100 * time.Millisecond
	// answerWait is a little over the time within which a validator answers every write.
	answerWait = ingress.WriteTimeout + 300*time.Millisecond
)

var (
	notSent = api.Result{
		Outcome: api.Refused, Reason: api.NoLeader, Scope: api.ScopeValidator, RetryAfterMS: int64(hint.Election),
		Message: "this edge cannot reach a validator just now",
	}
	clogged = api.Result{
		Outcome: api.Refused, Reason: api.OverCapacity, RetryAfterMS: int64(hint.Moment),
		Message: "this edge cannot pass writes on as fast as they come",
	}
	unanswered = api.Result{
		Outcome: api.Unknown, Reason: api.TimedOut, RetryAfterMS: int64(hint.Moment),
		Message: "the validator that this edge sent the write to has not answered; retry with the same ID",
	}
)

// stream is one call of WriteInParts. A message is refused only while it is in the
// queue. From the moment that it leaves that, a failure makes its outcome unknown,
// unless the validator has stopped gracefully.
type stream struct {
	call    grpc.ClientStream
	ctx     context.Context
	close   context.CancelCauseFunc
	answers *forwarder
	// unfit is called when the validator refuses for a fault of its own.
	unfit func()
	heard atomic.Uint64 // counts answers
	wake  chan struct{}

	// answering is held while a sent message is given results. It comes before mu.
	answering sync.Mutex

	mu      sync.Mutex
	queue   []*message
	queued  int // bytes
	sent    map[uint64]*message
	lastTag uint64
	ended   bool
}

// openStream returns once the validator has answered an empty request. From then on gRPC repeats nothing by itself.
func openStream(ctx, opening context.Context, conn *grpc.ClientConn, answers *forwarder, unfit func()) (s *stream, err error) {
	s = &stream{answers: answers, unfit: unfit, wake: make(chan struct{}, 1), sent: map[uint64]*message{}}
	s.ctx, s.close = context.WithCancelCause(ctx)
	defer context.AfterFunc(opening, func() { s.close(opening.Err()) })()
	s.call, err = conn.NewStream(s.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
		weirpb.Weir_WriteInParts_FullMethodName, grpc.ForceCodecV2(writepb.RawCodec{}))
	if err == nil {
		_ = s.call.SendMsg(new([]byte)) // receiving tells why it failed
		err = s.call.RecvMsg(new([]byte))
	}
	if err != nil {
		s.close(err)
		return s, err
	}
	go s.sendAll()
	go s.expireAll()
	go func() { s.close(s.receiveAll()) }()
	return s, nil
}

// take never waits.
func (s *stream) take(m *message) (taken bool) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended || s.queued+len(*m.encoded) > queueBytes || len(s.queue) > 0 && now.Sub(s.queue[0].queuedAt) > queueWait {
		return false
	}
	m.queuedAt, s.queue, s.queued = now, append(s.queue, m), s.queued+len(*m.encoded)
	pause.Wake(s.wake)
	return true
}

func (s *stream) sendAll() {
	for {
		select {
		case <-s.wake:
		case <-s.ctx.Done():
			return
		}
		for encoded := s.next(); encoded != nil; encoded = s.next() {
			if s.answers.counts.Messages.Add(1); s.call.SendMsg(encoded) != nil {
				return // receiveAll learns why
			}
		}
	}
}

func (s *stream) next() (encoded *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		return nil
	}
	m := s.pop()
	s.lastTag++
	s.sent[s.lastTag] = m
	return m.seal(s.lastTag)
}

func (s *stream) pop() (m *message) {
	m, s.queue[0] = s.queue[0], nil
	s.queue, s.queued = s.queue[1:], s.queued-len(*m.encoded)
	return m
}

func (s *stream) receiveAll() error {
	var (
		raw     []byte
		answer  writepb.Answer
		results []api.Result
	)
	for {
		err := s.call.RecvMsg(&raw)
		if err == nil {
			err = answer.Parse(raw)
		}
		if err == nil {
			results, err = s.deliver(&answer, results[:0])
		}
		if err != nil {
			return err
		}
		s.heard.Add(1)
	}
}

func (s *stream) deliver(answer *writepb.Answer, results []api.Result) ([]api.Result, error) {
	s.answering.Lock()
	defer s.answering.Unlock()
	s.mu.Lock()
	m := s.sent[answer.Tag]
	if s.mu.Unlock(); m == nil { // it has expired
		return results, nil
	}
	for i := range answer.Runs {
		if r := &answer.Runs[i].Result; r.Slow { // which is no reason for a client to leave this edge
			r.Slow = false
			m.turn.Avoid()
		}
	}
	results = slices.Grow(results, m.writes)[:m.writes]
	clear(results)
	if err := (&api.Part{Runs: answer.Runs}).Fill(results); err != nil {
		return results, err
	}
	if slices.ContainsFunc(answer.Runs, func(r api.Run) bool { return r.Result.Scope == api.ScopeValidator }) {
		s.unfit()
	}
	if s.answers.answer(m, answer.Epoch, results); answer.Last {
		s.mu.Lock()
		delete(s.sent, answer.Tag)
		s.mu.Unlock()
		s.answers.fail(m, unanswered) // any that all parts have left out
	}
	return results, nil
}

func (s *stream) expireAll() {
	for pause.For(s.ctx, queueWait) {
		s.expire(false)
	}
	s.expire(true)
}

func (s *stream) expire(ended bool) {
	s.answering.Lock()
	defer s.answering.Unlock()
	var waiting, sent []*message
	s.mu.Lock()
	for s.ended = ended; len(s.queue) > 0 && (ended || time.Since(s.queue[0].queuedAt) > queueWait); {
		waiting = append(waiting, s.pop())
	}
	for tag, m := range s.sent {
		if ended || time.Since(m.queuedAt) > answerWait {
			sent = append(sent, m)
			delete(s.sent, tag)
		}
	}
	s.mu.Unlock()
	for _, m := range waiting {
		s.answers.fail(m, clogged)
	}
	fate := unanswered
	if ended && writepb.Stopped(context.Cause(s.ctx)) {
		fate = notSent
	}
	for _, m := range sent {
		s.answers.fail(m, fate)
	}
}

package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
)

// maxQueued is how many messages may wait on one lane. A peer so far behind is
// better served by a new link than by old messages.
const maxQueued = 1 << 15

// Why this end closed a link.
var (
	errDropped  = errors.New("dropped by this validator")
	errReplaced = errors.New("the peer made a new link")
	errOverflow = errors.New("too many messages are waiting for the peer")
	errLost     = errors.New("a lab fault lost messages")
)

// link is a pair of connections that live and die together.
type link[M proto.Message] struct {
	ctx    context.Context
	close  context.CancelCauseFunc
	born   time.Time
	opened chan struct{} // closed once the handshake is done with the connections
	lanes  [wire.Lanes]outbox[M]
	conns  [wire.Lanes]*conn
}

// outbox holds the messages that wait for one lane's writer.
type outbox[M proto.Message] struct {
	filled  chan struct{}
	pending atomic.Int64 // in queue, or in the writer's hands
	lost    atomic.Bool  // a fault discarded one, so no other may follow

	mu    sync.Mutex
	queue []queued[M]
}

type queued[M proto.Message] struct {
	message M
	due     time.Time // zero unless a fault delays it
}

func newLink[M proto.Message](ctx context.Context, conns [wire.Lanes]*conn) *link[M] {
	l := &link[M]{born: time.Now(), opened: make(chan struct{}), conns: conns}
	l.ctx, l.close = context.WithCancelCause(ctx)
	for lane, c := range conns {
		l.lanes[lane].filled = make(chan struct{}, 1)
		c.keep()
		context.AfterFunc(l.ctx, func() { c.socket.Close() })
	}
	return l
}

func (l *link[M]) open() { close(l.opened) }

func (l *link[M]) discard(lane wire.Lane) { l.lanes[lane].lost.Store(true) }

func (l *link[M]) send(lane wire.Lane, m M, due time.Time) {
	box := &l.lanes[lane]
	switch {
	case box.lost.Load():
		l.close(errLost)
	case box.pending.Add(1) > maxQueued:
		l.close(errOverflow)
	case l.ctx.Err() == nil:
		box.mu.Lock()
		box.queue = append(box.queue, queued[M]{m, due})
		box.mu.Unlock()
		signal(box.filled)
	}
}

// run carries messages until the link closes, and returns why it did.
// Nothing is received after it returns.
func (l *link[M]) run(newMessage func() M, receive func(wire.Lane, M)) error {
	<-l.opened
	var running sync.WaitGroup
	for lane := range wire.Lanes {
		l.conns[lane].socket.buffer()
		running.Go(func() { l.close(l.readLoop(lane, newMessage, receive)) })
		running.Go(func() { l.close(l.writeLoop(lane)) })
	}
	running.Wait()
	return context.Cause(l.ctx)
}

func (l *link[M]) readLoop(lane wire.Lane, newMessage func() M, receive func(wire.Lane, M)) error {
	frames := frameReader{from: l.conns[lane]}
	for l.ctx.Err() == nil {
		m := newMessage()
		if err := frames.read(m); err != nil {
			return err
		}
		receive(lane, m)
	}
	return l.ctx.Err()
}

// writeLoop sends all that gathered during its last write in the next.
func (l *link[M]) writeLoop(lane wire.Lane) error {
	box := &l.lanes[lane]
	var batch []queued[M]
	var frames []byte
	for {
		select {
		case <-l.ctx.Done():
			return l.ctx.Err()
		case <-box.filled:
		}
		box.mu.Lock()
		batch, box.queue = box.queue, batch[:0]
		box.mu.Unlock()

		for i, q := range batch {
			if wait := q.wait(); wait > 0 && !sleep(l.ctx, wait) {
				return l.ctx.Err()
			}
			var err error
			if frames, err = appendFrame(frames, q.message); err != nil {
				return err
			}
			batch[i] = queued[M]{}
			box.pending.Add(-1)
			if i+1 < len(batch) && len(frames) < socketBytes && batch[i+1].wait() <= 0 {
				continue
			}
			if _, err := l.conns[lane].Write(frames); err != nil {
				return err
			}
			frames = frames[:0]
		}
	}
}

// wait is how much longer a fault holds the message back.
func (q queued[M]) wait() time.Duration {
	if q.due.IsZero() {
		return 0
	}
	return time.Until(q.due)
}

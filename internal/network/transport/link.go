package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/wire"
)

// maxQueued is how many messages may wait on one lane. A peer so far behind is
// better served by a new link than by old messages.
const maxQueued = 1 << 15

// smallMessageBytes is one record of TLS.
const smallMessageBytes = 16 << 10

// Why this end closed a link.
var (
	errDropped  = errors.New("dropped by this validator")
	errReplaced = errors.New("the peer made a new link")
	errOverflow = errors.New("too many messages are waiting for the peer")
	errLost     = errors.New("a lab fault lost messages")
)

// link is a pair of connections that live and die together.
type link[M proto.Message] struct {
	ctx     context.Context
	close   context.CancelCauseFunc
	born    time.Time
	peerRun uint64
	opened  chan struct{} // closed once the handshake is done with the connections
	lanes   [wire.Lanes]outbox[M]
	conns   [wire.Lanes]*conn
}

// outbox holds the messages that wait for one lane's writer.
type outbox[M proto.Message] struct {
	filled  chan struct{}
	pending atomic.Int64 // in queue, or in the writer's hands
	lost    atomic.Bool  // a fault discarded one, so no other may follow

	// writing is held by whoever writes to the connection, and guards frames and clear.
	writing sync.Mutex
	frames  []byte
	// clear is set while the link runs, and all that was written has reached the kernel.
	clear bool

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

// dated is the second from which the older of the peer's two certificates is valid.
func (l *link[M]) dated() int64 {
	of := func(lane wire.Lane) int64 {
		return l.conns[lane].tls.ConnectionState().PeerCertificates[0].NotBefore.Unix()
	}
	return min(of(wire.Control), of(wire.Bulk))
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
		pause.Wake(box.filled)
	}
}

// sendAtOnce writes a small message from the caller's goroutine, if that needs no
// waiting. To wake the lane's writer would cost more than the write.
func (l *link[M]) sendAtOnce(lane wire.Lane, m M) (sent bool) {
	box, c := &l.lanes[lane], l.conns[lane]
	if box.pending.Load() > 0 || box.lost.Load() || proto.Size(m) > smallMessageBytes || !box.writing.TryLock() {
		return false
	}
	defer box.writing.Unlock()
	if !box.clear {
		return false
	}
	var err error
	if box.frames, err = appendFrame(box.frames[:0], m); err == nil {
		_, err = c.tls.Write(box.frames)
	}
	if err == nil {
		box.clear, err = c.socket.flushSome()
	}
	if err != nil {
		l.close(err)
	} else if !box.clear {
		pause.Wake(box.filled)
	}
	return true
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
	frames, arrivals := frameReader{from: l.conns[lane]}, &l.conns[lane].socket.arrivals
	arrivals.trickle = func() { receive(lane, newMessage()) }
	for l.ctx.Err() == nil {
		arrivals.since = time.Time{}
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
	for {
		box.mu.Lock()
		batch, box.queue = box.queue, batch[:0]
		box.mu.Unlock()
		if err := l.write(lane, batch); err != nil {
			return err
		}
		select {
		case <-l.ctx.Done():
			return l.ctx.Err()
		case <-box.filled:
		}
	}
}

func (l *link[M]) write(lane wire.Lane, batch []queued[M]) (err error) {
	box, c := &l.lanes[lane], l.conns[lane]
	box.writing.Lock()
	defer box.writing.Unlock()
	box.frames, box.clear = box.frames[:0], false
	for i, q := range batch {
		if wait := q.wait(); wait > 0 && !pause.For(l.ctx, wait) {
			return l.ctx.Err()
		}
		if box.frames, err = appendFrame(box.frames, q.message); err != nil {
			return err
		}
		batch[i] = queued[M]{}
		box.pending.Add(-1)
		if i+1 < len(batch) && len(box.frames) < socketBytes && batch[i+1].wait() <= 0 {
			continue
		}
		if _, err := c.Write(box.frames); err != nil {
			return err
		}
		box.frames = box.frames[:0]
	}
	err = c.socket.flush() // what sendAtOnce has left
	box.clear = err == nil
	return err
}

// wait is how much longer a fault holds the message back.
func (q queued[M]) wait() time.Duration {
	if q.due.IsZero() {
		return 0
	}
	return time.Until(q.due)
}

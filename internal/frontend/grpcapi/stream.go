package grpcapi

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/submit"
	"github.com/weirlog/weir/internal/network/writepb"
	"github.com/weirlog/weir/internal/protocol/ingress"
)

const (
	// maxUnanswered bounds the writes that a stream has taken and not answered.
	maxUnanswered = 65_536
	// maxWait is how long a request may wait for a core before it is refused.
	maxWait = 100 * time.Millisecond
	// answerPatience is how long a client may leave its answers unread.
	answerPatience = 4 * time.Second
	// writesPerWorker is how many writes must be waiting to start another worker.
	writesPerWorker = 32
	// workerBytes is charged for a worker's stack.
	workerBytes = 16 << 10
)

var (
	errUnanswered = hint.Errorf(api.OverCapacity, hint.Moment, "this stream has too many unanswered writes")
	errBusy       = hint.Errorf(api.OverCapacity, hint.Moment, "this validator cannot take this stream's requests as fast as they come")
)

// writeStream is one call of WriteStream or WriteInParts. A request passes through three stages:
//
//	receive ─ waiting ─▶ work (on many cores) ─ ready ─▶ answerAll
//
// Receive refuses by itself whatever does not fit, so it stops reading only
// when the client has stopped reading, and such a client is soon cut off.
type writeStream struct {
	*call
	// wake tells answerAll that there is something to send, or that it may end.
	wake chan struct{}

	mu    sync.Mutex
	lease limits.Lease
	// waiting and ready hold at most maxUnanswered jobs between them.
	waiting       jobQueue
	ready         jobQueue
	earlyParts    []*[]byte // of unanswered jobs
	waitingWrites int
	workers       int
	starting      int // workers that have yet to run
	stalled       int // workers that wait for the leader
	unanswered    int
	// closed means that no more requests are taken; cause is why, if not EOF.
	closed bool
	cause  error
}

func (c *call) writeStream() error {
	w := &writeStream{call: c, wake: make(chan struct{}, 1), lease: c.Budget.Bytes.Lease()}
	defer context.AfterFunc(c.running, func() { w.close(writepb.ErrStopping) })()
	go w.receive()
	return c.watch(answerPatience, w.answerAll)
}

func (c *call) writeInParts() error {
	c.inParts = true
	return c.writeStream()
}

func (w *writeStream) close(cause error) {
	w.mu.Lock()
	if !w.closed {
		w.closed, w.cause = true, cause
	}
	w.mu.Unlock()
	pause.Wake(w.wake)
}

func (w *writeStream) receive() {
	var raw rawMessage
	for {
		r, err := w.receiveWrites(&raw)
		if err == nil {
			if cause := w.take(r); cause != nil {
				limits.PutBuffer(r.message)
				err = w.refuse(&r, cause)
			}
		}
		if errors.Is(err, io.EOF) {
			w.close(nil)
			return
		}
		if err != nil {
			w.close(err)
			return
		}
	}
}

// take queues r for a worker, or says why it cannot.
func (w *writeStream) take(r request) *api.Error {
	if cause := w.checkWrites(r); cause != nil {
		return cause
	} else if r.Ordered && r.BadOrder != nil {
		return r.BadOrder
	}
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.closed:
		return writepb.ErrStopping
	case w.unanswered+r.weight() > maxUnanswered:
		return errUnanswered
	case !w.lease.Grow(cap(*r.message) + submit.Footprint(r.Writes)):
		return limits.ErrBytes
	}
	w.unanswered += r.weight()
	w.waitingWrites += r.weight()
	w.waiting.push(newJob(w, r, now))
	w.addWorker()
	return nil
}

// addWorker starts one if it is needed. Writes should wait in the service, not
// here: only it can tell gateways how fast to send. The caller holds w.mu.
func (w *writeStream) addWorker() {
	needed := w.waitingWrites >= writesPerWorker*(w.starting+1) || w.waitingWrites > 0 && w.workers == w.stalled
	if w.workers == 0 || needed && w.lease.Grow(workerBytes) {
		w.workers++
		w.starting++
		go w.work()
	}
}

// weight counts an empty request too, so that those are bounded as well.
func (r request) weight() int { return max(1, r.Writes) }

// work submits waiting requests, which checks their signatures, until none is left.
func (w *writeStream) work() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.starting--
	for first := true; w.waiting.head != nil; first = false {
		j := w.waiting.pop()
		w.waitingWrites -= j.weight()
		w.mu.Unlock()

		// A worker's first job never queued behind its others, so a stream makes
		// progress however starved the process is.
		if !first && time.Since(j.arrived) > maxWait {
			j.refusal = errBusy
			j.finishFunc()
		} else if err := w.submit(j); err != nil {
			w.close(err)
		}
		size := cap(*j.message)
		limits.PutBuffer(j.message)

		w.mu.Lock()
		if j.stalled {
			w.stalled--
		}
		w.lease.Shrink(size)
		w.advance(j)
	}
	if w.workers--; w.workers > 0 {
		w.lease.Shrink(workerBytes)
	}
}

func (w *writeStream) submit(j *job) error {
	j.batch = j.parse(w.link.Conn)
	if j.batch.OnWait = j.stallFunc; w.inParts {
		j.batch.Starts, j.batch.Doubted = ingress.Starts(j.Starts), j.Doubted
	}
	if w.validators != nil && w.inParts {
		j.batch.OnFirstPart = func() { w.queuePart(firstPart(&j.request, j.batch)) }
	} else if w.inParts && j.MoreParts {
		j.batch.OnMiddlePart = func(known []int32) { w.queuePart(middlePart(j, known)) }
	}
	j.batch.SetEpoch(w.target, j.Epoch)
	if j.batch.Submit(w.target, &w.Metrics.Acks, j.finishFunc); w.validators != nil {
		return nil
	}
	return w.answerFirst(&j.request, j.batch)
}

func middlePart(j *job, known []int32) *[]byte {
	part := limits.GetBuffer(resultBytes * len(known))
	*part = j.batch.AppendMiddlePart(writepb.AppendAnswerHead(*part, j.Tag, j.batch.Epoch), known, writepb.AppendRun)
	return part
}

func (w *writeStream) queuePart(part *[]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.earlyParts = append(w.earlyParts, part)
	pause.Wake(w.wake)
}

// advance is called twice for a job, in either order: when its worker has let go
// of it, and when its results are in. The caller holds w.mu.
func (w *writeStream) advance(j *job) {
	if j.halfDone = !j.halfDone; !j.halfDone {
		w.ready.push(j)
		pause.Wake(w.wake)
	}
}

// answerAll returns once the stream is closed and every request is answered. It
// goes on after a send fails, since it is also what frees their memory.
func (w *writeStream) answerAll() error {
	for {
		<-w.wake
		w.mu.Lock()
		ready, earlyParts := w.ready, w.earlyParts
		w.ready, w.earlyParts = jobQueue{}, nil
		w.mu.Unlock()
		for _, part := range earlyParts {
			if err := w.send(part); err != nil {
				w.close(err)
			}
		}

		answered, freed := 0, 0
		for j := ready.pop(); j != nil; j = ready.pop() {
			var err error
			if j.refusal != nil {
				err = w.refuse(&j.request, j.refusal)
			} else {
				err = w.answer(&j.request, j.batch)
			}
			if err != nil {
				w.close(err)
			}
			answered += j.weight()
			freed += submit.Footprint(j.Writes)
			j.release()
		}

		w.mu.Lock()
		w.unanswered -= answered
		w.lease.Shrink(freed)
		finished, cause := w.closed && w.unanswered == 0, w.cause
		w.mu.Unlock()
		if finished {
			return cause
		}
	}
}

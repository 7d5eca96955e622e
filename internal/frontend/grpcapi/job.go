package grpcapi

import (
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/submit"
)

// job is a request that a write stream has taken.
type job struct {
	request
	stream  *writeStream
	arrived time.Time
	// Its worker sets one of batch and refusal.
	batch   *submit.Batch
	refusal *api.Error

	halfDone bool // guarded by stream.mu
	stalled  bool // its worker's own
	next     *job
	// These are j.finish and j.stall, bound once because binding allocates.
	finishFunc, stallFunc func()
}

var jobs sync.Pool

func newJob(stream *writeStream, r request, arrived time.Time) *job {
	j, ok := jobs.Get().(*job)
	if !ok {
		j = new(job)
		j.finishFunc, j.stallFunc = j.finish, j.stall
	}
	j.request, j.stream, j.arrived = r, stream, arrived
	return j
}

// finish runs on the validator's loop. Nothing blocks while it holds the lock.
func (j *job) finish() {
	w := j.stream
	w.mu.Lock()
	defer w.mu.Unlock()
	w.advance(j)
}

// stall runs on the job's worker, which is about to wait for the leader. The requests behind it must not.
func (j *job) stall() {
	w := j.stream
	w.mu.Lock()
	defer w.mu.Unlock()
	if !j.stalled {
		j.stalled = true
		w.stalled++
		w.addWorker()
	}
}

func (j *job) release() {
	*j = job{finishFunc: j.finishFunc, stallFunc: j.stallFunc}
	jobs.Put(j)
}

// jobQueue is first in, first out. It is linked through its jobs, so that an
// idle stream holds nothing.
type jobQueue struct{ head, tail *job }

func (q *jobQueue) push(j *job) {
	if q.head == nil {
		q.head = j
	} else {
		q.tail.next = j
	}
	q.tail = j
}

// pop returns nil if q is empty.
func (q *jobQueue) pop() *job {
	j := q.head
	if j != nil {
		q.head, j.next = j.next, nil
	}
	return j
}

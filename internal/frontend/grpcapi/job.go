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
	next     *job
	// finishFunc is j.finish, bound once because binding allocates.
	finishFunc func()
}

var jobs sync.Pool

func newJob(stream *writeStream, r request, arrived time.Time) *job {
	j, ok := jobs.Get().(*job)
	if !ok {
		j = new(job)
		j.finishFunc = j.finish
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

func (j *job) release() {
	*j = job{finishFunc: j.finishFunc}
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

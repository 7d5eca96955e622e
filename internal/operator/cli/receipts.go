package cli

import (
	"sync"
	"time"
)

// lastReadTime is how long a reader must outlive its last read for that to count, if there is nothing more to give it.
// A worker that stops waits for it.
const lastReadTime = 2 * time.Second

// receipts decides when the records that a pipe's reader has taken count as handled. The reader may
// keep them in a buffer, and shows that it is through with that only by coming back for more.
type receipts struct {
	hasReader func() bool

	mu sync.Mutex
	// pending counts all that the reader has taken so far, and is nil once that has been called.
	pending  func()
	position uint64
	// idle runs while the reader has taken everything, and due is when it ends.
	idle *time.Timer
	due  time.Time
}

// offer says that more is about to be written.
func (r *receipts) offer() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle != nil {
		r.idle.Stop()
		r.idle = nil
	}
}

// taken says that the reader has taken the records through a position.
func (r *receipts) taken(position uint64, count func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pending != nil && position != r.position {
		r.pending()
	}
	r.pending, r.position = count, position
}

// drained says that the reader has taken everything. It reports whether all of that counts already.
// Otherwise count, unless nil, takes the place of the last that taken was given.
func (r *receipts) drained(count func()) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pending == nil {
		return true
	}
	if count != nil {
		r.pending = count
	}
	if r.idle == nil {
		r.idle, r.due = time.AfterFunc(lastReadTime, r.settle), time.Now().Add(lastReadTime)
	}
	return false
}

// expire counts the last read if it is due, and otherwise returns how long that will take.
func (r *receipts) expire() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle == nil || r.pending == nil || !r.hasReader() {
		return 0
	} else if left := time.Until(r.due); left > 0 {
		return left
	}
	r.pending()
	r.pending = nil
	return 0
}

// settle returns once the last read counts, or cannot.
func (r *receipts) settle() {
	const look = 20 * time.Millisecond
	for left := r.expire(); left > 0; left = r.expire() {
		time.Sleep(min(left, look))
	}
}

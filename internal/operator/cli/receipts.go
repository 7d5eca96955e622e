package cli

import (
	"sync"
	"time"
)

const (
	// lastReadTime is how long a reader must outlive its last read for that to count, if there is nothing more to give it.
	// A worker that stops waits for it.
	lastReadTime = 2 * time.Second
	// lookAgainAfter is for a reader that is still at work then.
	lookAgainAfter = time.Second
	stopPollEvery  = 20 * time.Millisecond
)

// receipts decides when the records that a pipe's reader has taken count as handled. The reader may
// keep them in a buffer, and shows that it is through with that only by coming back for more.
type receipts struct {
	hasReader func() bool
	// atWork, unless nil, reports whether the reader is seen not to be waiting for more.
	atWork func() bool

	mu sync.Mutex
	// pending counts all that the reader has taken so far, and is nil once that has been called.
	pending func()
	bytes   int64
	// counted says that some record has.
	counted bool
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

// taken says that the reader has taken the records in so many bytes. Only further bytes
// show that it has come back, since a record may print none, as a void does with --raw.
func (r *receipts) taken(bytes int64, count func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.pending == nil && bytes == r.bytes:
		count()
		return
	case r.pending != nil && bytes != r.bytes:
		r.count()
	}
	r.pending, r.bytes = count, bytes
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
	} else if r.atWork != nil && r.atWork() {
		r.idle.Reset(lookAgainAfter)
		return 0
	}
	r.count()
	return 0
}

func (r *receipts) count() {
	r.pending()
	r.pending, r.counted = nil, true
}

// holdsFirst reports whether the reader has taken a record, and none counts yet.
func (r *receipts) holdsFirst() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pending != nil && !r.counted && r.hasReader()
}

// settle returns once the last read counts, or cannot yet.
func (r *receipts) settle() {
	for left := r.expire(); left > 0; left = r.expire() {
		time.Sleep(min(left, stopPollEvery))
	}
}

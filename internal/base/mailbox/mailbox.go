// Package mailbox passes values between goroutines, none of which ever waits for another.
package mailbox

import "sync/atomic"

// Mailbox has no bound, so its senders must have one. The zero value is empty.
type Mailbox[T any] struct{ newest atomic.Pointer[item[T]] }

type item[T any] struct {
	value T
	next  *item[T]
}

// Post may be called by any goroutine.
func (m *Mailbox[T]) Post(value T) {
	posted := &item[T]{value, m.newest.Load()}
	for !m.newest.CompareAndSwap(posted.next, posted) {
		posted.next = m.newest.Load()
	}
}

// Drain takes all that has been posted, oldest first.
func (m *Mailbox[T]) Drain(take func(T)) {
	var oldest *item[T]
	for at := m.newest.Swap(nil); at != nil; {
		at, at.next, oldest = at.next, oldest, at
	}
	for ; oldest != nil; oldest = oldest.next {
		take(oldest.value)
	}
}

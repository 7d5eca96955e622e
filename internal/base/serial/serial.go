// Package serial runs many goroutines' steps one at a time, in place of a mutex.
//
// A mutex with a long queue is handed to each waiter in turn, and stands idle until that one gets a
// core. So on busy cores it slows as its queue grows, and it lets nobody go first. Here the goroutine
// that is running a step goes on to those that wait. See journal/the-write-path-in-stages.md.
package serial

import "sync"

// mostForOthers bounds how long a goroutine is kept from its own work.
const mostForOthers = 16

// Steps is ready to use. Each caller waits, so the callers bound its queues. A step must not call it.
type Steps struct {
	mu          sync.Mutex
	running     bool
	first, last queue
}

type waiter struct {
	step func()
	// ran gets false if the waiter must take over.
	ran  chan bool
	next *waiter
}

type queue struct{ head, tail *waiter }

// Do returns once the step has run, perhaps on another goroutine.
func (s *Steps) Do(step func()) { s.do(step, &s.first) }

// DoLast is Do for a step that makes way for all of those.
func (s *Steps) DoLast(step func()) { s.do(step, &s.last) }

func (s *Steps) do(step func(), q *queue) {
	if w := s.join(step, q); w != nil && <-w.ran {
		return
	}
	step()
	for range mostForOthers {
		w := s.take()
		if w == nil {
			return
		}
		w.step()
		w.ran <- true
	}
	if w := s.take(); w != nil {
		w.ran <- false
	}
}

// join returns nil if the caller may run at once.
func (s *Steps) join(step func(), q *queue) *waiter {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.running {
		s.running = true
		return nil
	}
	w := &waiter{step: step, ran: make(chan bool, 1)}
	if q.head == nil {
		q.head = w
	} else {
		q.tail.next = w
	}
	q.tail = w
	return w
}

// take returns the next waiter. If there is none, the caller has stopped running.
func (s *Steps) take() *waiter {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, q := range [...]*queue{&s.first, &s.last} {
		if w := q.head; w != nil {
			q.head = w.next
			return w
		}
	}
	s.running = false
	return nil
}

package limits

import (
	"container/list"
	"sync"
	"time"
)

const (
	// strangersTime is how long a connection has to prove its sender, before it may have to make way.
	strangersTime = 10 * time.Second
	// mostLeaving is how far a limit may be passed while those that make way get their last answers.
	mostLeaving = 16
	// strangersCalls is how many gRPC calls a stranger may have, once half of all are taken.
	strangersCalls = 4
)

// strangers is the connections whose senders may yet be unknown, oldest first.
// Their age counts, and not their idle time, since anybody can keep one busy.
type strangers struct {
	mu    sync.Mutex
	conns list.List
}

func (s *strangers) add(c *Conn) *list.Element {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conns.PushBack(c)
}

func (s *strangers) remove(place *list.Element) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns.Remove(place) // which does nothing the second time
}

// oldest removes one whose time is up, or returns nil.
func (s *strangers) oldest() *Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	for first := s.conns.Front(); first != nil; first = s.conns.Front() {
		c := first.Value.(*Conn)
		if time.Since(c.came) < strangersTime {
			break
		}
		if s.conns.Remove(first); !c.Standing.Known() && !c.dismissed.Load() {
			return c
		}
	}
	return nil
}

// take takes one of a quota. If that is spent, it dismisses a stranger, and takes what that will give back.
func (b *Budget) take(q *Quota, holders *strangers) bool {
	if q.takeWithin(1, q.limit) {
		return true
	}
	if q.takeWithin(1, q.limit+int64(min(mostLeaving, b.maxSurplus/mostLeaving+1))) {
		if c := holders.oldest(); c != nil {
			c.dismiss()
			return true
		}
		q.Give(1)
	}
	q.refusals.Add(1)
	return false
}

// TakeCall takes one of Calls. It is told how many the connection would then have, or zero if its sender is known.
func (b *Budget) TakeCall(ofStranger int) bool {
	if ofStranger > strangersCalls && b.Calls.Used() >= b.Calls.limit/2 {
		b.Calls.refusals.Add(1)
		return false
	}
	return b.take(&b.Calls, &b.strangeLinks)
}

// seat is a connection's part of a quota.
type seat struct {
	quota *Quota
	among *strangers
	place *list.Element
}

func (b *Budget) seat(c *Conn, q *Quota, among *strangers) bool {
	taken := b.take(q, among)
	if taken {
		c.seats = append(c.seats, seat{q, among, among.add(c)})
	}
	return taken
}

func (c *Conn) leaveSeats() {
	for _, s := range c.seats {
		if s.among != nil {
			s.among.remove(s.place)
		}
		s.quota.Give(1)
	}
}

// dismiss ends c's requests. Its server then closes it, and may first send an answer that it owes.
func (c *Conn) dismiss() {
	c.dismissed.Store(true)
	if socket, ok := c.Socket().(interface{ CloseRead() error }); ok {
		_ = socket.CloseRead() // it fails only if the connection has ended
	}
}

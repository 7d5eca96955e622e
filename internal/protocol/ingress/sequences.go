package ingress

import (
	"slices"
	"sync"

	"github.com/weirlog/weir/api"
)

// sequences spares the leader the ordered requests that would have to wait there, or fail there. Those of one
// sequence are verified side by side, but accepted in their order, and any behind a refusal is refused at once.
// The leader still judges the order, so nothing here is needed for safety.
type sequences struct {
	mu       sync.Mutex
	checking map[api.ID][]*place
	// refused has recent refusals, by their sequence's first byte. Each order ends at the write that was refused.
	refused [256]api.Order
}

// place is a request's in its sequence. It is nil for one that has none.
type place struct {
	api.Order
	left chan struct{}
}

func (q *sequences) enter(order *api.Order) *place {
	if order == nil || order.Sequence == (api.ID{}) {
		return nil
	}
	p := &place{*order, make(chan struct{})}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.checking == nil {
		q.checking = map[api.ID][]*place{}
	}
	if r := &q.refused[p.Sequence[0]]; r.Sequence == p.Sequence && p.Offset <= r.Offset { // it may be another try
		*r = api.Order{}
	}
	q.checking[p.Sequence] = append(q.checking[p.Sequence], p)
	return p
}

// awaitEarlier waits at most for the signature checks of requests that have already entered.
func (q *sequences) awaitEarlier(p *place) {
	if p == nil || p.Offset == 0 {
		return
	}
	var nearest *place
	q.mu.Lock()
	for _, other := range q.checking[p.Sequence] {
		if other.Offset < p.Offset && (nearest == nil || other.Offset > nearest.Offset) {
			nearest = other
		}
	}
	if q.mu.Unlock(); nearest != nil {
		<-nearest.left
	}
}

func (q *sequences) refuseBehindRefusal(s *scratch) {
	p := s.place
	if p == nil {
		return
	}
	q.mu.Lock()
	r := q.refused[p.Sequence[0]]
	if q.mu.Unlock(); r.Sequence == p.Sequence && p.Offset > r.Offset {
		s.behindRefusal = s.behindRefusal || len(s.candidates) > 0 && s.candidates[0].at == 0
		s.ruleOutFrom(0, outOfOrder)
	}
}

func (q *sequences) leave(s *scratch) {
	p := s.place
	if p == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if r := &q.refused[p.Sequence[0]]; s.accepted < len(s.Writes) && (r.Sequence != p.Sequence || p.Offset < r.Offset) {
		*r = api.Order{Sequence: p.Sequence, Offset: p.Offset + uint32(s.accepted)}
	}
	if rest := slices.DeleteFunc(q.checking[p.Sequence], func(other *place) bool { return other == p }); len(rest) > 0 {
		q.checking[p.Sequence] = rest
	} else {
		delete(q.checking, p.Sequence)
	}
	close(p.left)
}

package limits

import (
	"container/heap"
	"container/list"
	"sync"
	"time"
)

// fairPart gives those who have waited longest one part of the time, for so many that the rest get.
const fairPart = 4

// Sweep gives turns to thousands of readers of a few records each, in rounds through the log. They then move
// together, and each batch is unpacked once for all. One that comes behind the rest waits for the next round.
// In the order of their arrival, each record would
// cost a whole batch, and they would never catch up with a rush. A Convoy is for a few readers of many records.
type Sweep struct {
	mu   sync.Mutex
	free int
	// Each waiter is in both.
	byPosition sweepHeap
	byArrival  list.List
	at         sweepPlace
	// owed is the time that is due to those who have waited longest.
	owed time.Duration
}

type sweepPlace struct{ round, position uint64 }

func (p sweepPlace) before(other sweepPlace) bool {
	return p.round < other.round || p.round == other.round && p.position < other.position
}

type sweepWaiter struct {
	sweepPlace
	inHeap int
	inList *list.Element
	// called gets whether the turn is for its long wait.
	called chan bool
}

// Join waits for a turn at a position, which the reader ends by leave. Turns are short, so the wait needs no other end.
func (s *Sweep) Join(position uint64) (leave func()) {
	overdue := false
	if s.mu.Lock(); s.free > 0 {
		s.free, s.at.position = s.free-1, position
		s.mu.Unlock()
	} else {
		w := &sweepWaiter{sweepPlace: sweepPlace{s.at.round, position}, called: make(chan bool, 1)}
		if position+2*abreast < s.at.position {
			w.round++
		}
		w.inList = s.byArrival.PushBack(w)
		heap.Push(&s.byPosition, w)
		s.mu.Unlock()
		overdue = <-w.called
	}
	began := time.Now()
	return func() { s.handOn(time.Since(began), overdue) }
}

func (s *Sweep) handOn(took time.Duration, wasOverdue bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.byPosition) == 0 {
		s.free, s.owed = s.free+1, 0
		return
	}
	if wasOverdue {
		s.owed -= took
	} else {
		s.owed += took / fairPart
	}
	next := s.byPosition[0]
	if s.owed > 0 {
		next = s.byArrival.Front().Value.(*sweepWaiter)
	} else if s.at.before(next.sweepPlace) {
		s.at = next.sweepPlace
	}
	s.byArrival.Remove(next.inList)
	heap.Remove(&s.byPosition, next.inHeap)
	next.called <- s.owed > 0
}

type sweepHeap []*sweepWaiter

func (h *sweepHeap) Len() int           { return len(*h) }
func (h *sweepHeap) Less(i, j int) bool { return (*h)[i].before((*h)[j].sweepPlace) }

func (h *sweepHeap) Swap(i, j int) {
	all := *h
	all[i], all[j] = all[j], all[i]
	all[i].inHeap, all[j].inHeap = i, j
}

func (h *sweepHeap) Push(w any) {
	w.(*sweepWaiter).inHeap = len(*h)
	*h = append(*h, w.(*sweepWaiter))
}

func (h *sweepHeap) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return w
}

package sim

import (
	"container/heap"
	"time"
)

// clock is simulated time, and what is due in it.
type clock struct {
	now       time.Duration
	queue     events
	scheduled uint64
}

type event struct {
	at    time.Duration
	order uint64 // breaks ties
	run   func()
}

type events []event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

// Pop returns nothing, to save an allocation: callers have read the front.
func (q *events) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

func (c *clock) at(when time.Duration, run func()) {
	c.scheduled++
	c.queue = append(c.queue, event{max(when, c.now), c.scheduled, run})
	heap.Fix(&c.queue, len(c.queue)-1)
}

func (c *clock) after(wait time.Duration, run func()) { c.at(c.now+wait, run) }

// pass runs all that falls due in a span of time.
func (c *clock) pass(span time.Duration) {
	end := c.now + span
	for len(c.queue) > 0 && c.queue[0].at <= end {
		next := c.queue[0]
		heap.Pop(&c.queue)
		c.now = next.at
		next.run()
	}
	c.now = end
}

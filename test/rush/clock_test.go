package rush

import (
	"container/heap"
	"time"
)

var origin = time.Unix(1_800_000_000, 0)

// clock is simulated time, and what is due in it.
type clock struct {
	now   time.Duration
	queue events
	order int
}

func (c *clock) time() time.Time { return origin.Add(c.now) }

func (c *clock) after(delay time.Duration, do func()) {
	c.order++
	heap.Push(&c.queue, &event{c.now + max(delay, 0), c.order, do})
}

func (c *clock) runUntil(end time.Duration) {
	for len(c.queue) > 0 && c.queue[0].at <= end {
		e := heap.Pop(&c.queue).(*event)
		c.now = e.at
		e.do()
	}
	c.now = end
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e *events) Push(x any) { *e = append(*e, x.(*event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

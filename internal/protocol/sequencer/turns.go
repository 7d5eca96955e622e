package sequencer

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/storage/record"
)

// turns is a queue of runs in which gateways take turns.
type turns struct {
	lines map[uint32]*line
	order []*line // whose turn is next comes first
	count int
}

// line is one gateway's writes. It is never empty.
type line struct {
	gateway uint32
	writes  []queuedWrite
	size    record.Amount
}

type queuedWrite struct {
	*run
	queuedAt time.Time
}

// ahead is about how many writes would go before a gateway's next, and what it has queued.
func (t *turns) ahead(gateway uint32) (count int, own record.Amount) {
	if l := t.lines[gateway]; l != nil {
		own = l.size
	}
	return min(t.count, (int(own.Writes)+1)*len(t.order)), own
}

func (t *turns) push(w *run, now time.Time) {
	l := t.lines[w.key().Gateway]
	if l == nil {
		l = &line{gateway: w.key().Gateway}
		t.lines[l.gateway], t.order = l, append(t.order, l)
	}
	l.writes, l.size = append(l.writes, queuedWrite{w, now}), l.size.Plus(w.size())
	t.count++
}

// next is the line whose turn it is, in a queue that has a write.
func (t *turns) next() *line { return t.order[0] }

// skip sends that line to the back.
func (t *turns) skip() { t.order = append(t.order[1:], t.order[0]) }

// pop takes the next write of a queue that has one.
func (t *turns) pop() *run {
	l := t.order[0]
	w := l.writes[0].run
	t.order[0], l.writes[0] = nil, queuedWrite{}
	t.order, l.writes, l.size = t.order[1:], l.writes[1:], l.size.Minus(w.size())
	t.count--
	if len(l.writes) > 0 {
		t.order = append(t.order, l)
	} else {
		delete(t.lines, l.gateway)
	}
	return w
}

// remove takes out the unwanted writes, and returns them.
func (t *turns) remove(unwanted func(w *run, queuedAt time.Time) bool) (removed []*run) {
	t.order = slices.DeleteFunc(t.order, func(l *line) bool {
		l.writes = slices.DeleteFunc(l.writes, func(q queuedWrite) bool {
			if !unwanted(q.run, q.queuedAt) {
				return false
			}
			removed, l.size = append(removed, q.run), l.size.Minus(q.size())
			return true
		})
		if len(l.writes) == 0 {
			delete(t.lines, l.gateway)
		}
		return len(l.writes) == 0
	})
	t.count -= len(removed)
	return removed
}

package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// maxUnacknowledged keeps a line from growing without end in an outage.
const maxUnacknowledged = 48

// line is a gateway's writes that must commit in order.
type line struct {
	// waiting starts at the first write that has not been acknowledged.
	waiting []*content
	last    *content // the newest
	// order is that of the next request, and unsent what is left for it. Its sequence
	// is zero after a failure.
	order  api.Order
	unsent []*content
}

// sendOrdered sends a gateway's next few requests through any validators, with
// delays that let them overtake each other, and now and then one of them twice.
func (w *world) sendOrdered(g *gateway) {
	l, epoch := &g.line, w.ledger.state.Cluster().Epoch
	if l.order.Epoch != epoch { // a recovery may have lost any of the line
		*l = line{order: api.Order{Epoch: epoch}}
	}
	if l.order.Sequence == (api.ID{}) || len(l.waiting) == 0 || w.chance(0.1) {
		l.order, l.unsent = api.Order{Epoch: epoch}, slices.Clone(l.waiting)
		binary.BigEndian.PutUint64(l.order.Sequence[:], w.random.Uint64()|1)
	}
	for range pick(w.random, 1, 2, 3) {
		size := pick(w.random, 1, 2, 5)
		for len(l.unsent) < size && len(l.waiting) < maxUnacknowledged {
			c := w.newWrite(g)
			c.follows, l.last = l.last, c
			l.waiting, l.unsent = append(l.waiting, c), append(l.unsent, c)
		}
		order, group := l.order, l.unsent[:min(size, len(l.unsent))]
		if len(group) == 0 {
			return
		}
		l.order.Offset, l.unsent = order.Offset+uint32(len(group)), l.unsent[len(group):]
		for range pick(w.random, 1, 1, 1, 1, 1, 1, 1, 2) {
			w.after(w.between(0, 5*time.Millisecond), func() { w.submitOrdered(l, order, group) })
		}
	}
}

func (w *world) submitOrdered(l *line, order api.Order, group []*content) {
	p := w.anyRunning()
	if p == nil {
		return
	}
	attempts := make([]*attempt, len(group))
	for i, c := range group {
		attempts[i] = w.spoil(c.attempt())
	}
	if w.plan.bundles && w.chance(0.7) {
		from := w.random.IntN(len(group))
		to := from + 1 + w.random.IntN(len(group)-from)
		copy(attempts[from:], w.attemptBundle(w.newBundle(group[from:to])))
	}
	w.request(p, &order, attempts, func(results []api.Result) {
		failed := slices.IndexFunc(results, func(r api.Result) bool { return r.Outcome != api.Committed })
		for i, r := range results {
			switch {
			case r.Outcome == api.Committed && failed >= 0 && i > failed:
				w.failf("%s says that ID %s committed, though a write before it in the request did not", p, group[i].id)
			case r.Outcome == api.Committed && order.Offset > 0 && !r.Duplicate:
				w.reach("ordered request that followed another")
			}
			if len(l.waiting) > 0 && l.waiting[0] == group[i] && r.Outcome == api.Committed {
				l.waiting = l.waiting[1:]
			}
		}
		switch {
		case failed < 0 || l.order.Sequence != order.Sequence:
		case results[failed].Reason == api.Conflict, results[failed].Reason == api.TooOld: // what follows it must never commit
			*l = line{}
		default:
			l.order.Sequence = api.ID{}
		}
	})
}

// mayGoAlone reports whether a write is free to be sent outside an ordered request.
func (w *write) mayGoAlone() bool { return w.follows == nil || w.follows.winner == w.follows }

// checkOrder holds a write that the log has just reached to the one that it must follow.
func (l *ledger) checkOrder(w *write) {
	if !w.mayGoAlone() || w.follows != nil && w.follows.position > w.position {
		l.w.failf("position %d holds ID %s, but the write before it, %s, is not earlier in the log", w.position, w.id, w.follows.id)
	}
}

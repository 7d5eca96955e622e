package spread

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
)

const (
	// A body has a shorter way than its place in the order, so one that comes this much after that has been held up.
	bodyPatience = 5 * time.Millisecond
	// Beyond mostUnfilled places, the entries are asked for like any others.
	mostUnfilled = 1024
)

// unfilled is a place in the order whose body has not come.
type unfilled struct {
	*wire.Order_Place
	term  uint64
	at    time.Time
	asked bool
}

func (r *receiver) onOrder(now time.Time, order *wire.Order) {
	r.commit = max(r.commit, order.Commit)
	for _, place := range order.Places {
		if u := (unfilled{Order_Place: place, term: order.Term, at: now}); !r.fill(u) && len(r.unfilled) < mostUnfilled {
			r.unfilled = append(r.unfilled, u)
		}
		r.noteSent(now, place.Index)
	}
}

func (r *receiver) onBody(b *wire.Body) {
	r.unfilled = slices.DeleteFunc(r.unfilled, func(u unfilled) bool { return u.Id == b.Id && r.fill(u) })
}

// fill makes an entry of a place and its body, if that is on the shelf.
func (r *receiver) fill(u unfilled) bool {
	b := r.shelf.take(func(b *body) bool { return b.id == u.Id && b.origin == u.Origin })
	if b == nil || len(u.Head) != headBytes || checksumOf(b.data) != u.Checksum {
		return false
	}
	copy(b.data, u.Head)
	e := &raftpb.Entry{Term: new(u.term), Index: new(u.Index), Data: b.data}
	r.hold(&wire.Run{Term: u.term, AfterIndex: u.Index - 1, AfterTerm: u.term, Entries: []*raftpb.Entry{e}})
	return true
}

// askEarly tells the leader of late bodies that a commit may be waiting for.
func (r *receiver) askEarly(now time.Time, s Standing) {
	r.unfilled = slices.DeleteFunc(r.unfilled, func(u unfilled) bool { return u.Index <= s.Matched.Index })
	patience := bodyPatience + r.outlet.lineDelay()
	for i := range r.unfilled {
		if u := &r.unfilled[i]; !u.asked && u.Index > r.commit && now.Sub(u.at) >= patience && s.Leader != nil && !s.Full {
			u.asked = true
			r.links.sendOn(wire.Control, s.Leader.Name, &wire.Message{Missing: &wire.Missing{Term: u.term, Index: u.Index, Through: u.Index, Early: true}})
		}
	}
}

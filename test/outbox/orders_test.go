//go:build extras && linux

package outbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/outbox"
)

// order is a transfer whose requests go to any outbox of a chain.
type order struct {
	*transfer
	// name is the reference that the outboxes are given.
	name    string
	id      api.ID
	replies []replyAt
}

type replyAt struct {
	answer
	// Instead is what the log holds, in a refusal.
	Instead outbox.Transfer `json:"transfer"`
	replica int
	// rival means that the request had another payload than the order's own.
	rival bool
}

func (r replyAt) String() string {
	return fmt.Sprintf("%v at %d, rival: %v", r.answer, r.replica, r.rival)
}

// taken says that an outbox has stored the request.
func (r replyAt) taken() bool {
	return r.method != http.MethodGet && r.status/100 == 2 && !r.AcceptedAt.IsZero()
}

func (c *chain) newOrder(clock time.Duration) *order {
	o := &order{transfer: c.newTransfer(20 + rand.N(300))}
	o.name, o.created = o.reference, o.created.Add(clock)
	switch uuid, _ := api.DeriveID(o.reference, o.created); rand.N(3) {
	case 0:
		o.name = uuid.String()
	case 1:
		o.name = fmt.Sprintf("X%015d", rand.Int64N(1e15)) // the end of a ULID
		for ms := o.created.UnixMilli(); len(o.name) < 26; ms >>= 5 {
			o.name = string("0123456789ABCDEFGHJKMNPQRSTVWXYZ"[ms&31]) + o.name
		}
	}
	o.id, _ = api.DeriveID(o.name, o.created) // the name is well formed
	c.note(func() { c.orders = append(c.orders, o) })
	return o
}

func (c *chain) askAnywhere(method string, o *order, rival bool, hold time.Duration) replyAt {
	r := replyAt{answer: answer{method: method, began: time.Now()}, replica: rand.N(len(c.replicas)), rival: rival}
	var body []byte
	if method == http.MethodPut {
		if body = o.payload(); rival {
			body = append(body, '!')
		}
	}
	r.status = c.replicas[r.replica].call(method, fmt.Sprint("/v1/outbox/", o.name, "?wait=", hold), o.created, body, patience, &r)
	c.note(func() { r.ended = time.Now(); o.replies = append(o.replies, r) })
	return r
}

func (c *chain) putAnywhere(o *order) {
	for range 5 {
		if r := c.askAnywhere(http.MethodPut, o, false, 0); r.status != 0 && r.status != http.StatusServiceUnavailable {
			return
		}
	}
}

// tradeAnywhere is one caller, whose clock is out by so much.
func (c *chain) tradeAnywhere(ctx context.Context, clock time.Duration) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		o := c.newOrder(clock)
		if rand.N(10) == 0 {
			c.askAnywhere(http.MethodDelete, o, false, 0)
		}
		c.putAnywhere(o)
		c.note(func() { o = c.orders[len(c.orders)-1-rand.N(min(len(c.orders), 1<<rand.N(14)))] })
		for range rand.N(4) {
			method := []string{http.MethodPut, http.MethodPut, http.MethodDelete}[rand.N(3)]
			if clock == 0 && rand.N(3) == 0 { // only some callers, since an outage holds it up
				method = http.MethodGet
			}
			c.askAnywhere(method, o, method == http.MethodPut && rand.N(4) == 0, time.Duration(rand.N(2))*30*time.Millisecond)
		}
	}
}

// check gives judge each order, and whether the last log holds its ID. It also looks for references that are in a log twice.
func (c *chain) check(judge func(o *order, held bool) string) (found []string) {
	held := map[api.ID]bool{}
	for epoch, log := range c.logs {
		references, ids := map[string]bool{}, map[api.ID]bool{}
		for _, e := range log {
			if references[e.reference] || ids[e.id] {
				found = append(found, fmt.Sprintf("doubled: %s, with ID %s, in epoch %d", e.reference, e.id, epoch))
			}
			references[e.reference], ids[e.id] = e.reference != "", e.id != api.ID{}
		}
		if epoch == c.epoch {
			held = ids
		}
	}
	for _, o := range c.orders {
		if why := judge(o, held[o.id]); why != "" {
			found = append(found, fmt.Sprintf("%s: %s%v", why, o.reference, o.replies))
		}
	}
	return found
}

// stranded is for the time before the merchant repeats what an emptied folder has lost.
// A payload that has lost to a rival is not sent after a restore, so those orders are left out.
func (c *chain) stranded(o *order, held bool) string {
	owed := slices.ContainsFunc(o.replies, func(r replyAt) bool {
		return r.method == http.MethodPut && r.taken() && r.began.After(c.emptied[r.replica])
	})
	if owed && !held && !slices.ContainsFunc(o.replies, func(r replyAt) bool { return r.rival }) {
		return "stranded"
	}
	return ""
}

// mayBeLost reports whether a restore can have undone the order's void by some moment, which drops its payload,
// and a later restore the payment that took its place.
func (c *chain) mayBeLost(o *order, by time.Time) bool {
	dropped := false
	for _, r := range c.restores {
		undid := func(void bool) bool {
			is := func(e entry) bool { return e.id == o.id && e.void == void }
			return r.notBefore.Before(by) && slices.ContainsFunc(c.logs[r.ended], is) && !slices.ContainsFunc(c.logs[r.began][:r.kept], is)
		}
		if dropped && undid(false) {
			return true
		}
		dropped = dropped || undid(true)
	}
	return false
}

// misreported compares each answer with the log of the epoch that it names.
func (c *chain) misreported(o *order, held bool) string {
	deleted := slices.ContainsFunc(o.replies, func(r replyAt) bool { return r.method == http.MethodDelete })
	contested := slices.ContainsFunc(o.replies, func(r replyAt) bool { return r.rival })
	for _, r := range o.replies {
		var e entry
		said := r.Transfer
		if r.Instead.State != "" {
			said = r.Instead
		}
		if log := c.logs[said.Epoch]; said.Position-1 < uint64(len(log)) {
			e = log[said.Position-1]
		}
		switch put := r.method == http.MethodPut; {
		case !slices.Contains([]api.Reason{"", "not_found", "cancelled", "already_sent", "conflict", "unconfirmed", "stopped"}, r.Reason),
			said.State == outbox.Lost && !c.mayBeLost(o, r.ended), said.State == outbox.TooOld,
			!contested && (r.Reason == api.Conflict || said.State == outbox.Conflict):
			return "unexpected answer"
		case said.State == "" || said.State.Pending():
		case e.id != o.id || said.ID != o.id || e.void != (said.State == outbox.Cancelled) || !e.void && e.reference != o.reference:
			return "not at its position"
		case e.void && !deleted:
			return "cancelled unasked"
		case put && r.status == http.StatusOK && e.intact == r.rival:
			return "committed, but with another payload"
		}
	}
	if !held {
		return "lost"
	}
	return ""
}

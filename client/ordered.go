package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/base/pause"
)

// WriteOrdered is Write for entries that must commit in the order given. At every
// moment, those that have committed are a prefix. An invalid entry ends the call,
// and those after it are refused as api.OutOfOrder.
//
// Many requests are under way at once, so a call should have all the entries that
// are ready. A later call follows an earlier one if that has returned nil. After a
// recovery it commits nothing and returns an *EpochError, since the writes that it
// should follow may be lost. The gateway's next ordered call does so even if another
// goroutine has accepted the epoch. An entry that was in the log before keeps its position.
func (g *Gateway) WriteOrdered(ctx context.Context, entries ...*Entry) error {
	return g.StreamOrdered(ctx, entries, nil)
}

// StreamOrdered is WriteOrdered for a sender that cannot afford a round trip between calls. Whenever
// it has sent all that it has, it takes more entries from the channel, until all that it has taken have committed.
func (g *Gateway) StreamOrdered(ctx context.Context, entries []*Entry, more <-chan []*Entry) error {
	return g.StreamOrderedWhile(ctx, ctx, entries, more)
}

// StreamOrderedWhile is StreamOrdered that makes no further request once launching ends, which must be no later than ctx.
// It then returns that context's error, but only when the requests under way have been answered.
func (g *Gateway) StreamOrderedWhile(ctx, launching context.Context, entries []*Entry, more <-chan []*Entry) error {
	return (&orderedCall{gateway: g, patient: true, more: more}).write(ctx, launching, entries)
}

// TryWriteOrdered is to WriteOrdered as TryWrite is to Write.
func (g *Gateway) TryWriteOrdered(ctx context.Context, entries ...*Entry) error {
	return (&orderedCall{gateway: g}).write(ctx, ctx, entries)
}

// orderedCall has one goroutine that launches requests, and one that collects their answers in order.
type orderedCall struct {
	gateway *Gateway
	epoch   uint64
	patient bool
	more    <-chan []*Entry
	// blocked means that a proxy has turned down the first waiting entry alone, and that is not to be tried again.
	blocked bool

	// first is the first entry that has not committed, or the end of the last segment.
	first place
	// uncommitted counts the requests of the sequence that are not known to have committed.
	uncommitted atomic.Int32
	progressed  bool
	requests    sync.WaitGroup
}

// segment is entries that the call was given together.
type segment struct {
	entries []*Entry
	waiting []outgoing // those to send
	end     func()
	next    *segment
}

type place struct {
	*segment
	at int
}

func (p place) rest() []outgoing { return p.waiting[p.at:] }

// orderedRequest has its results once answered is closed.
type orderedRequest struct {
	permit         pace.Permit
	from           place
	group          []outgoing
	weight         int
	left, answered chan struct{}
	// refusedAt is when a first part came, if one did.
	refusedAt time.Time
	results   []api.Result
	err       error // one that ends the call
}

var outOfOrder = api.Result{Outcome: api.Refused, Reason: api.OutOfOrder}

func (c *orderedCall) write(ctx, launching context.Context, entries []*Entry) (err error) {
	g := c.gateway
	c.epoch, c.first.segment = cmp.Or(g.orderEpoch.Load(), g.client.Epoch()), c.newSegment(entries)
	if err = c.checkLog(launching); err == nil {
		err = c.run(ctx, launching)
	}
	if !c.patient {
		g.hint(c.first.rest())
	}
	entries = nil
	for s := c.first.segment; s != nil; s = s.next {
		entries = append(entries, s.entries...)
		defer s.end()
	}
	if err = g.conclude(ctx, entries, c.epoch, err); errors.As(err, new(*EpochError)) {
		g.orderEpoch.Store(0) // the caller now knows, and begins again from the first lost write
	} else if c.progressed || slices.ContainsFunc(entries, (*Entry).Committed) {
		g.orderEpoch.Store(c.epoch)
	}
	return err
}

func (c *orderedCall) checkLog(ctx context.Context) error {
	if c.patient {
		return c.gateway.awaitLog(ctx, c.epoch, c.first.rest())
	}
	return c.gateway.checkLog(ctx, c.epoch, c.first.rest())
}

func (c *orderedCall) newSegment(entries []*Entry) *segment {
	s := &segment{entries: entries, waiting: c.gateway.prepare(entries)}
	if bad := slices.IndexFunc(entries, (*Entry).invalid); bad >= 0 {
		ahead := len(slices.DeleteFunc(slices.Clone(entries[:bad]), (*Entry).Committed))
		refuseAll(s.waiting[ahead:], outOfOrder)
		s.waiting, c.more = s.waiting[:ahead], nil
	}
	s.end = c.gateway.calls.begin(s.waiting)
	return s
}

func (e *Entry) invalid() bool { return e.Result.Outcome == api.Invalid }

func refuseAll(group []outgoing, result api.Result) {
	for _, o := range group {
		if o.Result.Reason != api.TooOld && o.Result.Reason != api.Expired { // which are final, and may be said of many in one answer
			o.record(result)
		}
	}
}

// run starts a new sequence after each failure. By then every write before the failure has committed.
func (c *orderedCall) run(ctx, launching context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer c.requests.Wait()
	defer cancel()
	for len(c.first.rest()) > 0 {
		if err := c.gateway.client.checkEpoch(c.epoch, 0); err != nil {
			return err
		}
		pause.For(launching, time.Until(c.first.rest()[0].due))
		first, wasSingle := &c.first.rest()[0], c.first.rest()[0].single
		var err error
		if first.NeverLate && c.gateway.deadlines.unheardIn(c.epoch) { // it has joined the stream since
			err = c.checkLog(launching)
		}
		if err == nil && c.patient {
			err = c.settleLate(launching)
		}
		if err == nil && !first.invalid() {
			err = c.sendUntilFailure(ctx, launching)
		}
		for len(c.first.rest()) == 0 {
			if c.first.next == nil {
				return err
			}
			c.nextSegment()
		}
		if c.first.rest()[0].invalid() || c.blocked {
			refuseAll(c.first.rest()[1:], outOfOrder)
			for s := c.first.next; s != nil; s = s.next {
				refuseAll(s.waiting, outOfOrder)
			}
			return err
		}
		next := &c.first.rest()[0]
		untried := next.unbundled() && (next != first || !wasSingle) // only its bundle has failed
		if err = cmp.Or(err, context.Cause(launching)); err != nil || !c.patient && !untried {
			return err
		}
	}
	return nil
}

func (c *orderedCall) nextSegment() {
	c.first.end()
	c.first = place{segment: c.first.next}
}

// sendUntilFailure sends the waiting entries until one fails.
func (c *orderedCall) sendUntilFailure(ctx, launching context.Context) (err error) {
	sending, stop := context.WithCancel(launching)
	defer stop()
	sent := make(chan *orderedRequest, maxRequestsInFlight)
	c.uncommitted.Store(0)
	l := &launcher{orderedCall: c, next: c.first, stop: stop, idle: make(chan struct{}, 1)}
	go func() {
		defer close(sent)
		for l.awaitEntries(sending) && l.awaitRoom(sending) {
			p := l.permit(sending)
			if p.Writes == 0 {
				return
			}
			sent <- l.launch(ctx, p)
		}
	}()

	behind := api.Result{Outcome: api.Unknown, Reason: NoAnswer}
	for r := range sent {
		<-r.answered
		n := c.collect(ctx, r)
		if err = r.err; n < len(r.group) && r.results[n].Outcome != api.Unknown {
			behind = outOfOrder
		}
		c.blocked = len(r.group) == 1 && r.group[0].SkipIfTooLarge && r.results[0].Reason == ProxyLimit
		if n < len(r.group) || err != nil {
			break
		}
		if c.uncommitted.Add(-1) == 0 {
			pause.Wake(l.idle)
		}
	}
	// The requests behind a failure share its fate, so nobody waits for their answers.
	stop()
	for r := range sent {
		c.gateway.throttle.skip(len(r.group))
		refuseAll(r.group, behind)
	}
	return err
}

// collect gives a request's results to its entries and the throttle, and returns
// how many have committed.
func (c *orderedCall) collect(ctx context.Context, r *orderedRequest) (committed int) {
	for i := range r.group {
		o := &r.group[i]
		if o.take(r.results[i], c.epoch); committed == i && o.Committed() {
			committed++
		} else if i > committed { // it has not had its own turn, so its wait must not grow
			o.attempts, o.due = 0, time.Time{}
		}
	}
	for c.first.segment != r.from.segment {
		c.nextSegment()
	}
	c.first.at, c.progressed = c.first.at+committed, c.progressed || committed > 0
	throttle, rest := c.gateway.throttle, r.results[committed:]
	// Only the first failure says anything of the cluster, and not if the caller gave up.
	if throttle.answer(r.results[:committed]); len(rest) > 0 && ctx.Err() == nil {
		if hint := &rest[0].RetryAfterMS; !r.refusedAt.IsZero() && *hint > 0 {
			*hint = max(*hint-time.Since(r.refusedAt).Milliseconds(), 1) // the call has sent nothing since
		}
		throttle.breakSequence(r.permit, &rest[0])
		rest = rest[1:]
	}
	throttle.skip(len(rest))
	return committed
}

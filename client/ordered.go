package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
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
	return g.writeOrdered(ctx, entries, true)
}

// TryWriteOrdered is to WriteOrdered as TryWrite is to Write.
func (g *Gateway) TryWriteOrdered(ctx context.Context, entries ...*Entry) error {
	return g.writeOrdered(ctx, entries, false)
}

// orderedCall is one call of WriteOrdered or TryWriteOrdered.
type orderedCall struct {
	gateway *Gateway
	epoch   uint64
	patient bool
	// blocked means that a proxy has turned down the first waiting entry alone, and that is not to be tried again.
	blocked bool

	// waiting is the entries from the first that has not committed.
	waiting    []outgoing
	signatures []signature
	// committed counts those of them that have since.
	committed atomic.Int64
	requests  sync.WaitGroup
}

// signature is made once, though a request that was given up may overlap the next.
type signature struct {
	once  sync.Once
	write api.Write
}

// orderedRequest has its results once answered is closed.
type orderedRequest struct {
	group    []outgoing
	weight   int
	answered chan struct{}
	results  []api.Result
	err      error // one that ends the call
}

var outOfOrder = api.Result{Outcome: api.Refused, Reason: api.OutOfOrder}

func (g *Gateway) writeOrdered(ctx context.Context, entries []*Entry, patient bool) (err error) {
	epoch := cmp.Or(g.orderEpoch.Load(), g.client.Epoch())
	call := &orderedCall{gateway: g, epoch: epoch, patient: patient, waiting: g.prepare(entries)}
	if bad := slices.IndexFunc(entries, (*Entry).invalid); bad >= 0 {
		ahead := len(slices.DeleteFunc(slices.Clone(entries[:bad]), (*Entry).Committed))
		refuseAll(call.waiting[ahead:], outOfOrder)
		call.waiting = call.waiting[:ahead]
	}
	defer g.calls.begin(call.waiting)()
	if patient {
		err = g.awaitLog(ctx, epoch, call.waiting)
	} else {
		err = g.checkLog(ctx, epoch, call.waiting)
	}
	if err == nil {
		call.signatures = make([]signature, len(call.waiting))
		err = call.run(ctx)
	}
	if !patient {
		g.hint(call.waiting)
	}
	if err = g.conclude(ctx, entries, call.epoch, err); errors.As(err, new(*EpochError)) {
		g.orderEpoch.Store(0) // the caller now knows, and begins again from the first lost write
	} else if slices.ContainsFunc(entries, (*Entry).Committed) {
		g.orderEpoch.Store(call.epoch)
	}
	return err
}

func (e *Entry) invalid() bool { return e.Result.Outcome == api.Invalid }

func refuseAll(group []outgoing, result api.Result) {
	for _, o := range group {
		if o.Result.Reason != api.TooOld { // which is final, and may be said of many in one answer
			o.record(result)
		}
	}
}

// run starts a new sequence after each failure.
func (c *orderedCall) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer c.requests.Wait()
	defer cancel()
	for len(c.waiting) > 0 {
		if err := c.gateway.client.checkEpoch(c.epoch, 0); err != nil {
			return err
		}
		pause.For(ctx, time.Until(c.waiting[0].due))
		err := c.sendUntilFailure(ctx)
		committed := c.committed.Swap(0)
		c.waiting, c.signatures = c.waiting[committed:], c.signatures[committed:]
		if len(c.waiting) == 0 {
			return err
		}
		if c.waiting[0].invalid() || c.blocked {
			refuseAll(c.waiting[1:], outOfOrder)
			return err
		}
		if err = cmp.Or(err, context.Cause(ctx)); err != nil || !c.patient {
			return err
		}
	}
	return nil
}

// sendUntilFailure sends the waiting entries until one fails.
func (c *orderedCall) sendUntilFailure(ctx context.Context) (err error) {
	sending, stop := context.WithCancel(ctx)
	defer stop()
	sent := make(chan *orderedRequest, maxRequestsInFlight)
	go func() {
		defer close(sent)
		c.launchAll(ctx, sending, sent)
	}()

	behind := api.Result{Outcome: api.Unknown, Reason: NoAnswer}
	for r := range sent {
		<-r.answered
		n := c.collect(ctx, r)
		c.committed.Add(int64(n))
		if err = r.err; n < len(r.group) && r.results[n].Outcome != api.Unknown {
			behind = outOfOrder
		}
		c.blocked = len(r.group) == 1 && r.group[0].SkipIfTooLarge && r.results[0].Reason == ProxyLimit
		if n < len(r.group) || err != nil {
			break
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

// weight is a request's part of maxBytesInFlight, which so bounds the writes as well.
func weight(group []outgoing) (bytes int) {
	for _, o := range group {
		bytes += max(o.size(), maxBytesInFlight/maxWritesInFlight)
	}
	return bytes
}

// launchAll makes requests under ctx for as long as sending lasts.
func (c *orderedCall) launchAll(ctx, sending context.Context, sent chan<- *orderedRequest) {
	var (
		order  api.Order
		flying []*orderedRequest
	)
	for next, bytes := 0, 0; next < len(c.waiting); {
		for ; bytes >= maxBytesInFlight; flying = flying[1:] {
			select {
			case <-flying[0].answered:
				bytes -= flying[0].weight
			case <-sending.Done():
				return
			}
		}
		rest, p := c.gateway.fit(c.waiting[next:]), permit{}
		if c.patient {
			p, _ = c.gateway.throttle.wait(sending, rest, true) // it fails only when sending ends
		} else if sending.Err() == nil {
			if p = c.gateway.throttle.try(rest); p.writes == 0 {
				c.gateway.throttle.heldBack(sending)
			}
		}
		n := p.writes
		if n == 0 {
			return
		}
		// With nothing under way there is nothing to follow, and the leader soon forgets a sequence.
		if c.committed.Load() == int64(next) {
			order = api.Order{Sequence: uuid.New(), Epoch: c.epoch}
		}
		r := c.launch(ctx, p, order, rest[:n], c.signatures[next:])
		flying, bytes = append(flying, r), bytes+r.weight
		next, order.Offset = next+n, order.Offset+uint32(n)
		sent <- r
	}
}

func (c *orderedCall) launch(ctx context.Context, p permit, order api.Order, group []outgoing, signatures []signature) *orderedRequest {
	g := c.gateway
	r := &orderedRequest{group: group, weight: weight(group), answered: make(chan struct{})}
	c.requests.Go(func() {
		defer close(r.answered)
		writes := make([]api.Write, len(group))
		for i := range group {
			s, e := &signatures[i], group[i].Entry
			s.once.Do(func() { s.write = g.sign(e) })
			writes[i] = s.write
		}
		r.results, _, r.err = g.send(ctx, p, c.epoch, &order, writes)
	})
	return r
}

// collect gives a request's results to its entries and the throttle, and returns
// how many have committed.
func (c *orderedCall) collect(ctx context.Context, r *orderedRequest) (committed int) {
	for i := range r.group {
		o := &r.group[i]
		if o.take(r.results[i], c.epoch); committed == i && o.Committed() {
			committed++
		}
	}
	// Only the first failure says anything of the cluster, and not if the caller gave up.
	telling := min(committed+1, len(r.results))
	if ctx.Err() != nil {
		telling = committed
	}
	c.gateway.throttle.answer(r.results[:telling])
	c.gateway.throttle.skip(len(r.results) - telling)
	return committed
}

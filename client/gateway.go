package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
)

// Gateway writes under one key. Hints pace a whole gateway, so a program should
// make one and share it; it is safe for concurrent use.
type Gateway struct {
	client    *Client
	key       Key
	signer    api.Signer
	throttle  *throttle
	calls     calls
	bundler   bundler
	deadlines deadlines
	measure   atomic.Pointer[func() (int64, time.Duration)] // see ReportOutbox
	source    atomic.Uint32                                 // see NameOutbox
	spelling  atomic.Uint32
	resending atomic.Pointer[resendNotice] // see SayResending

	reportClock reportClock
	// orderEpoch is that of the writes which the next ordered call follows, or zero for none.
	orderEpoch atomic.Uint64
}

// Gateway returns a writer for the gateway that the key names.
func (c *Client) Gateway(key Key) (*Gateway, error) {
	if !api.ValidName(key.Gateway) {
		return nil, fmt.Errorf("the key's gateway name, %q, is not %s", key.Gateway, api.NameRule)
	}
	if !c.namesLog() {
		return nil, ErrNoLogID
	}
	if api.IsDrill(c.log) {
		return nil, fmt.Errorf("log %s is a restore drill, which takes no writes; use the live cluster's profile", c.log)
	}
	key.Scheme = cmp.Or(key.Scheme, api.Ed25519)
	g := &Gateway{client: c, key: key, signer: key.signer()}
	g.throttle = newThrottle(c.timeout, g.checkInIfDue)
	g.deadlines.hear(api.Deadline{})
	g.calls.watch = func() { g.watch(0) }
	return g, nil
}

// Format keeps the secret out of anything that prints a Gateway.
func (g *Gateway) Format(f fmt.State, _ rune) { fmt.Fprintf(f, "gateway %q", g.key.Gateway) }

// Stats counts the gateway's attempts so far.
func (g *Gateway) Stats() Stats { return g.throttle.snapshot() }

// Write returns once every entry is committed or invalid, or ctx ends. It waits
// out refusals and outages, and retries each entry under its own ID.
//
// Entries travel in as few requests as the pace allows, many at a time. They are
// not atomic, even where the gateway makes bundles of them; for that, see
// [Entry.Legs]. They may commit in any order. Each has its own Result; the error is
// a *WriteError for the first that is not committed. A call can be repeated with
// the same entries: it skips those that have committed in the present epoch,
// unless all have, since then the caller must be asking whether that still holds.
//
// If the gateway has a deadline, the call with the newest payments goes first. An entry that
// is not ordered in time ends as api.Expired, which says that it has not committed and never will.
//
// A call keeps to the epoch in which it began. After a recovery it fails with an
// *EpochError, even if another goroutine has accepted the new epoch meanwhile.
func (g *Gateway) Write(ctx context.Context, entries ...*Entry) error {
	epoch := g.client.Epoch()
	fresh := g.prepare(entries)
	defer g.calls.begin(fresh)()
	err := g.awaitLog(ctx, epoch, fresh)
	flight := newFlight(g, epoch)
	for err == nil && len(fresh)+len(flight.again)+len(flight.aside)+len(flight.overdue)+flight.requests > 0 {
		flight.recallDue()
		fresh = flight.sweep(ctx, fresh)
		source := &fresh
		if len(flight.again) > 0 {
			source = &flight.again
		}
		if len(*source) == 0 || flight.full() {
			err = flight.await(ctx)
			continue
		}
		var p pace.Permit
		if p, err = flight.awaitTurn(ctx, g.fit(*source)); p.Writes > 0 {
			flight.launch(ctx, p, (*source)[:p.Writes])
			*source = (*source)[p.Writes:]
		}
		err = cmp.Or(err, flight.landReady())
	}
	return g.conclude(ctx, entries, epoch, cmp.Or(err, flight.landAll()))
}

// TryWrite is Write with one attempt for each entry and no waiting for a turn.
// What the gateway may not send now is refused at once, with the reason Paused.
// The entries that may be tried again say when in Result.RetryAfterMS.
func (g *Gateway) TryWrite(ctx context.Context, entries ...*Entry) error {
	epoch := g.client.Epoch()
	fresh := g.prepare(entries)
	defer g.calls.begin(fresh)()
	err := g.checkLog(ctx, epoch, fresh)
	if err == nil {
		fresh = g.deadlines.refuseHeldBack(epoch, fresh)
	}
	flight := newFlight(g, epoch)
	for err == nil && len(fresh)+flight.requests > 0 {
		if ctx.Err() != nil && len(fresh) > 0 {
			err = context.Cause(ctx)
		} else if flight.full() || len(fresh) == 0 {
			err = flight.land()
			fresh = append(fresh, flight.takeUnbundled()...)
		} else if p := g.throttle.try(g.fit(fresh), pace.NowOrNever); p.Writes > 0 {
			flight.launch(ctx, p, fresh[:p.Writes])
			fresh = fresh[p.Writes:]
		} else {
			g.throttle.heldBack(ctx)
			break
		}
	}
	err = cmp.Or(err, flight.landAll())
	g.hint(slices.Concat(flight.again, flight.aside, flight.overdue, fresh))
	return g.conclude(ctx, entries, epoch, err)
}

// conclude returns the error of a call in an epoch. A recovery comes before any other
// cause, since it may have undone the entries that read as committed.
func (g *Gateway) conclude(ctx context.Context, entries []*Entry, epoch uint64, cause error) error {
	g.checkInIfDrained(ctx)
	return firstFailure(entries, cmp.Or(g.client.checkEpoch(epoch, 0), cause))
}

// send makes the request that a permit is for.
func (g *Gateway) send(ctx context.Context, turns iter.Seq[turn], p pace.Permit, call uint64, order *api.Order, r request, writes []api.Write) ([]api.Result, uint64, error) {
	if ctx.Err() != nil {
		g.throttle.land(p, 0, false)
		return slices.Repeat([]api.Result{{Outcome: api.Refused, Reason: Paused}}, len(r.group)), 0, nil //nolint:nilerr // the results say it, and the caller reads its own context
	}
	report := g.report(len(r.group))
	if report.Spelling = api.StatedSpelling(g.spelling.Load()); report.Spelling != 0 {
		for i := range writes {
			writes[i].Outbox.Spelling = report.Spelling
		}
	}
	writes[0].Outbox = report
	began := time.Now()
	results, epoch, err := g.client.submit(ctx, turns, call, order, writes)
	r.recall(results)
	if results = r.perEntry(results); len(results) == 1 && results[0].Reason == ProxyLimit {
		results[0].RetryAfterMS = proxyRetryMS
	}
	if g.bundler.hear(r, results); results[0].Outcome == api.Committed {
		g.throttle.committed(p, time.Since(began), report.Waiting, results[0].Duplicate)
		if !results[0].Duplicate {
			g.reportClock.counted(report)
		}
	}
	g.throttle.land(p, time.Since(began), answered(results))
	return results, epoch, err
}

// answered reports whether a request's results are a validator's.
func answered(results []api.Result) bool {
	return !slices.Contains([]api.Reason{NoAnswer, Unreachable, ProxyLimit}, results[0].Reason)
}

// hint tells the entries that may be tried again when the gateway may next send.
func (g *Gateway) hint(left []outgoing) {
	delayMS := g.throttle.delay().Milliseconds() + 1
	for _, o := range left {
		if !o.settled() {
			o.Result.RetryAfterMS = max(o.Result.RetryAfterMS, delayMS)
		}
	}
}

// prepare returns the entries to send, each marked as not sent yet.
func (g *Gateway) prepare(entries []*Entry) []outgoing {
	for _, e := range entries {
		e.adopt(g)
	}
	epoch := g.client.newestEpoch()
	pending := func(e *Entry) bool { return !e.Committed() || e.Epoch != epoch }
	repeatAll := !slices.ContainsFunc(entries, pending)
	fresh, keeps := make([]outgoing, 0, len(entries)), make([]kept, len(entries))
	for _, e := range entries {
		if !repeatAll && !pending(e) {
			continue
		}
		e.InDoubt = e.InDoubt || e.Committed()
		switch tooLarge := api.CheckLegs(e.payload(), e.legs()); {
		case tooLarge != nil:
			e.record(outcomeOf(tooLarge))
		case len(e.payload()) > api.MaxPayloadBytes:
			e.record(api.Result{
				Outcome: api.Invalid, Reason: api.TooLarge, Field: "payload",
				Message: fmt.Sprintf("%d bytes, and the most is %d", len(e.Payload), api.MaxPayloadBytes),
			})
		case e.ID == api.ID{}:
			e.record(api.Result{Outcome: api.Invalid, Reason: api.Malformed, Field: "id", Message: "a void needs the ID of the write to give up"})
		default:
			e.record(api.Result{Outcome: api.Refused, Reason: Paused})
			if legs := len(e.legs()); legs > 0 {
				keeps[len(fresh)].held = make([]atomic.Uint64, 1+legs)
			}
			fresh = append(fresh, outgoing{Entry: e, kept: &keeps[len(fresh)]})
		}
	}
	return fresh
}

// awaitLog is checkLog, but waits out whatever may pass.
func (g *Gateway) awaitLog(ctx context.Context, call uint64, waiting []outgoing) error {
	for {
		if err := g.checkLog(ctx, call, waiting); err == nil || permanent(err) {
			return err
		}
		if err := pauseAfterRound(ctx); err != nil {
			return err
		}
	}
}

// checkLog checks that the log is in the call's epoch, takes the key's signatures, and has told what the entries need. If not, it tells the entries why.
func (g *Gateway) checkLog(ctx context.Context, call uint64, waiting []outgoing) error {
	info, err := g.client.identity(ctx, call)
	if err == nil && info.Signatures != g.key.Scheme {
		err = api.Errorf(api.BadSignature, "the log takes %s signatures, and this key makes %s ones", info.Signatures, g.key.Scheme)
	}
	if err == nil {
		err = g.learnDeadline(ctx, call, waiting)
	}
	if err == nil {
		return nil
	}
	result := outcomeOf(err)
	if epoch := (*EpochError)(nil); errors.As(err, &epoch) {
		result = api.Result{Outcome: api.Refused, Reason: Paused}
	} else if result.Outcome == api.Unknown { // of the question; no write was sent
		result.Outcome, result.Reason = api.Refused, Unreachable
	}
	for _, o := range waiting {
		o.record(result)
	}
	return err
}

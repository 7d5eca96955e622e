package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/endpoint"
)

// What one call may have in flight.
const (
	maxRequestsInFlight = 256
	maxWritesInFlight   = 32_768
	maxBytesInFlight    = 32 << 20
	// recallEvery spaces out the searches for writes whose own wait is over.
	recallEvery = 20 * time.Millisecond
)

// outgoing is an entry within one call, which signs it only once.
type outgoing struct {
	*Entry
	signed   *signature
	attempts int
	// due, if set, ends a wait that holds back this write alone.
	due time.Time
	// call counts the entry until it settles.
	call *call
}

func (o outgoing) size() int { return wireSize(o.payload()) }

// take gives the entry the result of an attempt in an epoch.
func (o *outgoing) take(result api.Result, epoch uint64) {
	if o.record(result); o.Committed() {
		if o.Epoch = epoch; o.OnCommit != nil {
			o.OnCommit(o.Entry)
		}
	} else if result.Reason == api.Conflict {
		if o.Epoch = epoch; o.OnConflict != nil {
			o.OnConflict(o.Entry)
		}
	} else if wait, alone := pace.Alone(&result, o.attempts); alone {
		o.due = time.Now().Add(wait)
	}
	if o.attempts++; o.settled() && o.call != nil {
		o.call.settleOne()
		o.call = nil
	}
}

// flight is the requests that one call has under way.
type flight struct {
	gateway *Gateway
	epoch   uint64
	landed  chan landing
	// again holds the entries that came back unsettled.
	again []outgoing
	// aside holds those that must wait by themselves first. None is due before recall.
	aside  []outgoing
	recall time.Time

	requests, writes, bytes int
}

type landing struct {
	group []outgoing
	err   error // one that ends the call
}

func newFlight(g *Gateway, epoch uint64) *flight {
	return &flight{gateway: g, epoch: epoch, landed: make(chan landing)}
}

func (f *flight) full() bool {
	return f.requests >= maxRequestsInFlight || f.writes >= maxWritesInFlight || f.bytes >= maxBytesInFlight
}

func (f *flight) count(group []outgoing, sign int) {
	f.requests += sign
	f.writes += sign * len(group)
	f.bytes += sign * sizeOf(group)
}

// launch sends a group that the throttle has let through.
func (f *flight) launch(ctx context.Context, p pace.Permit, group []outgoing) {
	f.count(group, 1)
	go func() { f.landed <- landing{group, f.attempt(ctx, p, group)} }()
}

// land waits for one request.
func (f *flight) land() error { return f.collect(<-f.landed) }

// await waits for one request, or until writes that were set aside may be due.
func (f *flight) await(ctx context.Context) error {
	if len(f.aside) == 0 {
		return f.land()
	}
	select {
	case l := <-f.landed:
		return f.collect(l)
	case <-time.After(time.Until(f.recall)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// recallDue brings back the writes whose own wait is over.
func (f *flight) recallDue() {
	if len(f.aside) == 0 || time.Now().Before(f.recall) {
		return
	}
	now := time.Now()
	f.recall = now.Add(recallEvery)
	f.aside = slices.DeleteFunc(f.aside, func(o outgoing) bool {
		if !o.due.After(now) {
			f.again = append(f.again, o)
		}
		return !o.due.After(now)
	})
}

// landReady takes the requests that are already answered.
func (f *flight) landReady() (err error) {
	for {
		select {
		case l := <-f.landed:
			err = cmp.Or(err, f.collect(l))
		default:
			return err
		}
	}
}

// landAll waits for every request, so that no entry changes after the call.
func (f *flight) landAll() (err error) {
	for f.requests > 0 {
		err = cmp.Or(err, f.land())
	}
	return err
}

func (f *flight) collect(l landing) error {
	f.count(l.group, -1)
	for _, o := range l.group {
		switch {
		case o.settled(), o.SkipIfTooLarge && o.Result.Reason == ProxyLimit && len(l.group) == 1:
		case o.due.After(time.Now()):
			f.aside = append(f.aside, o)
		default:
			f.again = append(f.again, o)
		}
	}
	return l.err
}

// attempt makes one request, and gives its results to the entries and the throttle.
func (f *flight) attempt(ctx context.Context, p pace.Permit, group []outgoing) error {
	g, heard := f.gateway, make([]bool, len(group))
	// hear returns the results that are news. A first part states no epoch, so only its refusals count.
	hear := func(results []api.Result, epoch uint64, last bool) []api.Result {
		news := make([]api.Result, 0, len(results))
		for i, result := range results {
			if o := &group[i]; !heard[i] && (last || result.Outcome == api.Refused) {
				if heard[i], news = true, append(news, result); result.Reason == Paused { // it never left, and keeps the result of its last attempt
					continue
				}
				if o.take(result, epoch); result.Outcome == api.Refused && o.OnRefusal != nil {
					o.OnRefusal(o.Entry)
				}
			}
		}
		return news
	}
	early := endpoint.WithFirstPart(ctx, func(results []api.Result) { g.throttle.answer(hear(results, 0, false)) })
	results, epoch, err := g.send(early, g.client.data.Round(ctx, len(group) >= pace.SpreadFrom), p, f.epoch, nil, g.signAll(group))
	if results = hear(results, epoch, true); err == nil && ctx.Err() != nil && !allSettled(group) {
		// One caller's giving up is no reason to pause the others.
		clear(results)
		err = context.Cause(ctx)
	}
	g.throttle.answer(results)
	return err
}

func allSettled(group []outgoing) bool {
	return !slices.ContainsFunc(group, func(o outgoing) bool { return !o.settled() })
}

package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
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

// outgoing is an entry within one call.
type outgoing struct {
	*Entry
	kept     *kept
	attempts int
	// due, if set, ends a wait that holds back this write alone.
	due time.Time
	// single means that it has been refused in a bundle.
	single bool
	// late means that a validator has called it so. insists means that it is sent although it is overdue, since the log will judge it.
	late, insists bool
	// call counts the entry until it settles.
	call *call
}

// kept is what an entry's attempts share. An ordered request that was given up may overlap the next.
type kept struct {
	signing, seeding sync.Once
	seed             api.Seed
	// signature is the entry's own, for the attempts in which it is in no bundle.
	signature []byte
	// held has the known positions of its legs, if it has several.
	held []atomic.Uint64
}

func (o outgoing) size() int {
	bytes := wireSize(o.payload())
	for _, leg := range o.legs() {
		bytes += wireSize(leg)
	}
	return bytes
}

func (o outgoing) unbundled() bool { return o.Result.Reason == api.Unbundle }

// take gives the entry the result of an attempt in an epoch.
func (o *outgoing) take(result api.Result, epoch uint64) {
	if result.Reason == api.Unbundle && o.single && (len(o.legs()) > 0 || result.Message != "") {
		result = neverWhole(result, len(o.legs()) > 0)
	}
	if o.record(result); o.Committed() {
		if o.Epoch = epoch; o.OnCommit != nil {
			o.OnCommit(o.Entry)
		}
	} else if result.Reason == api.Conflict {
		if o.Epoch = epoch; o.OnConflict != nil {
			o.OnConflict(o.Entry)
		}
	} else if result.Reason == api.Expired {
		if o.Epoch = epoch; o.OnExpired != nil {
			o.OnExpired(o.Entry)
		}
	} else if result.Reason == api.Unbundle || result.Reason == api.Late { // which may be for another write of its bundle
		o.single, o.late = o.single || result.Reason == api.Unbundle || len(o.legs()) == 0, result.Reason == api.Late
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
	// overdue holds those that are too late to send. sweep looks at the rest from sweepAt on, and must be called by wakeAt.
	overdue         []outgoing
	sweepAt, wakeAt time.Time
	sweptBy         context.Context // the outdated of the deadline that it went by

	requests, writes, bytes int
}

type landing struct {
	group []outgoing
	err   error // one that ends the call
	// asked means that the group was asked about, and not sent.
	asked bool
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
	f.wakeAt = f.sweepAt
	r := f.gateway.bundler.plan(group, nil)
	go func() { f.landed <- landing{group: group, err: f.attempt(ctx, p, r)} }()
}

// land waits for one request.
func (f *flight) land() error { return f.collect(<-f.landed) }

// await waits for one request, or until writes that were set aside may be due or overdue.
func (f *flight) await(ctx context.Context) error {
	d := f.gateway.deadlines.known.Load()
	if len(f.aside)+len(f.overdue) == 0 && (d.MS == 0 || !f.full()) {
		return f.land()
	}
	var recall <-chan time.Time
	if len(f.aside) > 0 {
		recall = time.After(time.Until(f.recall))
	}
	brief, stop := f.untilSweep(ctx, d)
	defer stop()
	select {
	case l := <-f.landed:
		return f.collect(l)
	case <-recall:
		return nil
	case <-brief.Done():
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

// takeUnbundled returns the entries that have come back only for their bundle, and so have yet to have their attempt.
func (f *flight) takeUnbundled() (unbundled []outgoing) {
	f.again = slices.DeleteFunc(f.again, func(o outgoing) bool {
		first := o.unbundled() && o.attempts == 1
		if first {
			unbundled = append(unbundled, o)
		}
		return first
	})
	return unbundled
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
	if l.asked {
		f.requests--
	} else {
		f.count(l.group, -1)
	}
	for _, o := range l.group {
		switch {
		case o.settled(), o.SkipIfTooLarge && o.Result.Reason == ProxyLimit && len(l.group) == 1:
		case o.late, l.asked && !o.insists:
			f.overdue, f.wakeAt = append(f.overdue, o), f.sweepAt
		case o.due.After(time.Now()):
			f.aside = append(f.aside, o)
		default:
			f.again = append(f.again, o)
		}
	}
	return l.err
}

// attempt makes one request, and gives its results to the entries and the throttle.
func (f *flight) attempt(ctx context.Context, p pace.Permit, r request) error {
	g, group, heard := f.gateway, r.group, make([]bool, len(r.group))
	// hear returns the results that are news. A first part states no epoch, so only its refusals count.
	hear := func(results []api.Result, epoch uint64, last bool) []api.Result {
		news := make([]api.Result, 0, len(results))
		for i, result := range results {
			if o := &group[i]; !heard[i] && (last || result.Outcome == api.Refused) {
				if heard[i], news = true, append(news, result); result.Reason == Paused { // it never left, and keeps the result of its last attempt
					continue
				}
				if o.take(result, epoch); result.Outcome == api.Refused && result.Reason != api.Unbundle && o.OnRefusal != nil {
					o.OnRefusal(o.Entry)
				}
			}
		}
		return news
	}
	early := endpoint.WithFirstPart(ctx, func(results []api.Result) {
		if r.writes == len(group) { // legs have one result, which needs all of theirs
			g.throttle.answer(hear(results, 0, false))
		}
	})
	results, epoch, err := g.send(early, g.client.data.Round(ctx, len(group) >= pace.SpreadFrom), p, f.epoch, nil, r, g.sign(r))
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

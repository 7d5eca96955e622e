package client

import (
	"container/list"
	"context"
	"math"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
)

// ReportOutbox tells the gateway how to measure an outbox that the program keeps: the
// writes in it that are not yet committed, and the age of the oldest. Each request
// carries those figures to the cluster's status page, so measure must be quick and safe
// for concurrent use. Without it, the gateway reports the entries of its calls in progress.
func (g *Gateway) ReportOutbox(measure func() (uncommitted int64, oldest time.Duration)) {
	g.measure.Store(&measure)
}

// NameOutbox gives the reports a source, so that the status adds them to those of the gateway's
// other outboxes. It must not be zero, and must be the same at each start of this outbox.
func (g *Gateway) NameOutbox(source uint32) { g.source.Store(source) }

// StateSpelling has validators reject each later request, unless this is the gateway's spelling. CheckIn tells which is. Zero states none.
func (g *Gateway) StateSpelling(s api.StatedSpelling) { g.spelling.Store(uint32(s)) }

// SayResending has each check-in from now on tell the gateway's other outboxes what this one is sending again after a restore,
// and from which former position. They stop waiting for it if no further check-in comes within the time given, or within two minutes.
func (g *Gateway) SayResending(what api.Resending, from uint64, lasts time.Duration) {
	if what == api.ResendingNothing {
		lasts = 0
	}
	g.resending.Store(&resendNotice{what, from, lasts})
}

type resendNotice struct {
	what  api.Resending
	from  uint64
	lasts time.Duration
}

// Outbox returns a gateway's latest report of the writes that wait with it, or an
// api.NotFound error if no gateway has that name.
func (c *Client) Outbox(ctx context.Context, gateway string) (api.GatewayOutbox, error) {
	return control[api.GatewayOutbox](ctx, c, withQuery(api.PathOutbox, "gateway", gateway), nil)
}

// Unsettled lists every gateway that may still hold a transfer from before a deadline.
func (c *Client) Unsettled(ctx context.Context, deadline time.Time) (api.UnsettledPage, error) {
	all := api.UnsettledPage{Gateways: []api.GatewayOutbox{}, KnownSeconds: math.Inf(1)}
	for after := uint64(0); ; {
		page, err := control[api.UnsettledPage](ctx, c, withQuery(api.PathUnsettled, "deadline", api.FormatTime(deadline), "after", after), nil)
		if err != nil {
			return api.UnsettledPage{}, err
		}
		all.Gateways, all.KnownSeconds = append(all.Gateways, page.Gateways...), min(all.KnownSeconds, page.KnownSeconds)
		if after = uint64(page.Next); after == 0 {
			return all, nil
		}
	}
}

// ForgetOutbox drops the last report of an outbox that is gone for good, and returns the gateway's others.
func (c *Client) ForgetOutbox(ctx context.Context, gateway string, source uint32) (api.GatewayOutbox, error) {
	return control[api.GatewayOutbox](ctx, c, api.PathForgetOutbox, api.ForgetOutbox{Gateway: gateway, Source: source})
}

// report is for a request of so many writes, which the throttle has let through. It leaves
// out what is under way, but never says that nothing waits while any other write may be overdue.
func (g *Gateway) report(own int) api.OutboxReport {
	measure := g.calls.measure
	if given := g.measure.Load(); given != nil && *given != nil {
		measure = *given
	}
	return g.reportClock.date(func() api.OutboxReport {
		uncommitted, oldest := measure()
		report := api.NewOutboxReport(uncommitted-int64(g.throttle.inFlight()), oldest)
		if uncommitted > int64(own) && isOverdue(report) {
			report.Waiting = max(report.Waiting, 1)
		}
		report.Source = g.source.Load()
		return report
	})
}

// calls counts the unsettled entries of a gateway's calls in progress.
type calls struct {
	mu        sync.Mutex
	open      list.List // of *call, oldest first
	unsettled int64
	// watch is called at a call's start, unless it has been and keepWatching has yet to return false.
	watch   func()
	watched bool
}

func (c *calls) keepWatching() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watched = c.open.Len() > 0
	return c.watched
}

type call struct {
	among     *calls
	began     time.Time
	unsettled int64
}

// begin counts a call's entries until each settles, or until end.
func (c *calls) begin(entries []outgoing) (end func()) {
	one := &call{among: c, began: time.Now(), unsettled: int64(len(entries))}
	for i := range entries {
		entries[i].call = one
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	place := c.open.PushBack(one)
	c.unsettled += one.unsettled
	if !c.watched {
		c.watched = true
		c.watch()
	}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.open.Remove(place)
		c.unsettled -= one.unsettled
	}
}

func (c *call) settleOne() {
	c.among.mu.Lock()
	defer c.among.mu.Unlock()
	c.unsettled--
	c.among.unsettled--
}

func (c *calls) measure() (unsettled int64, oldest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first := c.open.Front(); first != nil {
		oldest = time.Since(first.Value.(*call).began)
	}
	return c.unsettled, oldest
}

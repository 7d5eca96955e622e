package client

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
)

const (
	// checkInPatience ends a check-in that later reports have overtaken.
	checkInPatience = time.Second
	// lastCheckInWait is how long a call waits for the check-in that follows it, since the program may then exit.
	lastCheckInWait = 250 * time.Millisecond
)

// checkInIfDue keeps the cluster's count of the outbox current while a rush holds the gateway back.
func (g *Gateway) checkInIfDue(ctx context.Context) {
	if report := g.report(); g.throttle.checkInDue(report.Waiting) {
		go g.checkInOnce(ctx, report)
	}
}

// checkInIfDrained keeps the cluster from counting writes that have all committed.
func (g *Gateway) checkInIfDrained(ctx context.Context) {
	report := g.report()
	if report.Waiting > 0 || !g.throttle.lastCheckInDue() {
		return
	}
	waiting, done := context.WithTimeout(ctx, lastCheckInWait)
	go func() {
		defer done()
		g.checkInOnce(ctx, report)
	}()
	<-waiting.Done()
}

// checkInOnce ignores the answer, which is no reason to leave an endpoint or to tell of a recovery.
func (g *Gateway) checkInOnce(ctx context.Context, report api.OutboxReport) {
	request, data := g.signed(api.CheckIn(report)), g.client.data
	ctx, cancel := context.WithTimeout(data.naming(context.WithoutCancel(ctx)), checkInPatience)
	defer cancel()
	_, _, _ = data.at(data.turn.Load()).LookupOwn(ctx, request)
}

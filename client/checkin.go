package client

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
)

// checkInPatience ends a check-in that later reports have overtaken.
const checkInPatience = time.Second

// checkInIfDue keeps the cluster's count of the outbox current while a rush holds the gateway back.
// Nobody waits for the answer, which is no reason to leave an endpoint or to tell of a recovery.
func (g *Gateway) checkInIfDue(ctx context.Context) {
	report := g.report()
	if !g.throttle.checkInDue(report.Waiting) {
		return
	}
	go func() {
		request, data := g.signed(api.CheckIn(report)), g.client.data
		ctx, cancel := context.WithTimeout(data.naming(context.WithoutCancel(ctx)), checkInPatience)
		defer cancel()
		_, _, _ = data.at(data.turn.Load()).LookupOwn(ctx, request)
	}()
}

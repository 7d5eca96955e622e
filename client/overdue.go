package client

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
)

const (
	// overdueAfter is the age at which a write that is still under way counts as waiting, since a validator answers sooner.
	overdueAfter = 5 * time.Second
	// watchEvery is how often a gateway looks for such a write, and remindEvery how often it says again that it has one.
	watchEvery, remindEvery = time.Second, time.Minute
)

// watch keeps the cluster from believing that nothing waits while a write hangs. It runs for as long as calls do.
func (g *Gateway) watch(failures int) {
	wait := min(watchEvery<<min(failures, 8), remindEvery)
	time.AfterFunc(wait, func() {
		if !g.calls.keepWatching() {
			return
		}
		report := g.report(0)
		if report.Waiting > 0 && isOverdue(report) && g.isNews(report) {
			ctx, cancel := context.WithTimeout(g.client.naming(context.Background()), min(wait, g.client.timeout))
			defer cancel()
			if _, _, err := g.checkInAt(ctx, g.client.data.aside(failures), report); err != nil {
				g.watch(failures + 1)
				return
			}
			g.checkInIfDrained(ctx) // the write may have ended meanwhile
		}
		g.watch(0)
	})
}

// isNews is true of a report with overdue writes if the cluster may have none, or has one that is old or far too low.
func (g *Gateway) isNews(report api.OutboxReport) bool {
	lasts := remindEvery
	if pace.Outgrown(g.reportClock.latest().Waiting, report.Waiting) {
		lasts = overdueAfter
	}
	return !g.reportClock.surelyRaised(report.TimeUS - lasts.Microseconds())
}

func isOverdue(report api.OutboxReport) bool {
	return int64(report.OldestMS) > overdueAfter.Milliseconds()
}

package client

import (
	"sync"
	"time"

	"github.com/weirlog/weir/api"
)

// reportClock dates a gateway's reports. Its times always rise. Once a check-in
// has told it the validators' time, it follows that and not this machine's.
type reportClock struct {
	mu     sync.Mutex
	lastUS int64
	// madeUS is the time of the last report. lastUS may be that of another process's.
	madeUS int64
	// told was the validators' time of day at toldAt.
	told, toldAt time.Time
	// held is the latest report that the cluster is known to have taken.
	held api.OutboxReport
	// emptyUS is the time of the last report that nothing waits, which it may have taken without saying so.
	emptyUS int64
}

// date holds its lock while it measures, so that a later time goes with a later count.
func (c *reportClock) date(measure func() api.OutboxReport) api.OutboxReport {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if !c.told.IsZero() {
		now = c.told.Add(now.Sub(c.toldAt))
	}
	report := measure()
	c.lastUS = max(c.lastUS+1, now.UnixMicro())
	report.TimeUS, c.madeUS = c.lastUS, c.lastUS
	if report.Waiting == 0 {
		c.emptyUS = c.lastUS
	}
	return report
}

func (c *reportClock) last() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.madeUS
}

func (c *reportClock) follow(answer api.CheckInResult) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastUS, c.told, c.toldAt = max(c.lastUS, answer.LatestUS), answer.Time.Time, time.Now()
}

func (c *reportClock) counted(report api.OutboxReport) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if report.TimeUS > c.held.TimeUS {
		c.held = report
	}
}

func (c *reportClock) latest() api.OutboxReport {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held
}

// surelyRaised reports whether the cluster has counted writes as waiting since a time, and still must.
func (c *reportClock) surelyRaised(sinceUS int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held.TimeUS > max(c.emptyUS, sinceUS)
}

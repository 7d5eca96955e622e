package client

import (
	"context"
	"math"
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
	if report := g.report(0); g.throttle.checkInDue(report.Waiting) {
		go g.checkInOnce(ctx, report)
	}
}

// checkInIfDrained keeps the cluster from counting writes that have all committed.
func (g *Gateway) checkInIfDrained(ctx context.Context) {
	report := g.report(0)
	if report.Waiting > 0 || !g.throttle.lastCheckInDue(g.reportClock.latest().Waiting > 0) {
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
	ctx, cancel := context.WithTimeout(g.client.naming(context.WithoutCancel(ctx)), checkInPatience)
	defer cancel()
	_, _, _ = g.checkInAt(ctx, g.client.data.aside(0), report)
}

// CheckIn reports the outbox with no write. It fails like any lookup after a recovery.
func (g *Gateway) CheckIn(ctx context.Context) (api.CheckInResult, error) {
	call := g.client.Epoch()
	result, epoch, err := read(ctx, g.client, call, func(ctx context.Context, t Transport) (api.CheckInResult, uint64, error) {
		report := g.report(0)
		result, epoch, err := g.checkInAt(ctx, t, report)
		if err == nil && result.LatestUS > report.TimeUS { // it did not count, but the next will
			return g.checkInAt(ctx, t, g.report(0))
		}
		return result, epoch, err
	})
	if result.Epoch = epoch; err == nil {
		g.deadlines.heardIn.Store(call)
	}
	return result, err
}

// LastReportUS is the time of the last report that the gateway has made, or zero.
func (g *Gateway) LastReportUS() int64 { return g.reportClock.last() }

// WithdrawReports tells the cluster that what an outbox reported under a former source, up to
// a LastReportUS of that time, is now counted under the present one. It needs level 5.
func (g *Gateway) WithdrawReports(ctx context.Context, former uint32, untilUS int64) error {
	_, _, err := read(ctx, g.client, g.client.Epoch(), func(ctx context.Context, t Transport) (api.CheckInResult, uint64, error) {
		return t.CheckIn(ctx, g.signCheckIn(api.CheckIn{Gateway: g.key.Gateway, Source: former, TimeUS: untilUS, Moved: true}))
	})
	return err
}

func (g *Gateway) signCheckIn(request api.CheckIn) api.CheckIn {
	signature := g.signer.Sign(request.Signed(g.client.log))
	request.Signature, request.KeyVersion = signature[:], g.key.Version
	return request
}

func (g *Gateway) checkInAt(ctx context.Context, t Transport, report api.OutboxReport) (api.CheckInResult, uint64, error) {
	request := api.NewCheckIn(g.key.Gateway, report)
	if notice := g.resending.Load(); notice != nil {
		request.Resending, request.ResendingFrom, request.ResendingMS = notice.what, notice.from, uint32(min(notice.lasts.Milliseconds(), math.MaxUint32))
	}
	result, epoch, err := t.CheckIn(ctx, g.signCheckIn(request))
	if err == nil {
		g.reportClock.follow(result)
		g.deadlines.hear(result.Deadline)
		g.reportClock.counted(report)
	}
	return result, epoch, err
}

func (t *httpTransport) CheckIn(ctx context.Context, request api.CheckIn) (result api.CheckInResult, epoch uint64, err error) {
	epoch, err = t.Call(ctx, api.PathCheckIn, request, &result)
	return result, epoch, t.unlessBlank(err, uint64(result.Time.Milliseconds()))
}

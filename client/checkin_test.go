package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func (f *fake) LookupOwn(context.Context, api.OwnLookup) (api.Record, uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return api.Record{}, f.epoch, api.Errorf(api.NotFound, "the log is empty")
}

func (f *fake) CheckIn(_ context.Context, request api.CheckIn) (api.CheckInResult, uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.checkIns = append(f.checkIns, request.Report())
	return api.CheckInResult{Time: api.Time{Time: time.Now()}, LatestUS: request.TimeUS}, f.epoch, nil
}

func TestAGatewayThatARushPausesReportsItsGrowingOutbox(t *testing.T) {
	const pause = 3 * time.Second
	write := func(t *testing.T, g *client.Gateway) {
		if err := g.Write(t.Context(), entries(1)...); err != nil {
			t.Fatal(err)
		}
	}
	try := func(t *testing.T, g *client.Gateway) {
		for g.TryWrite(t.Context(), entries(1)...) != nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
	for name, c := range map[string]struct {
		send            func(*testing.T, *client.Gateway)
		pace, perSecond float64
		want            bool
	}{
		"in a call":             {write, 2, 100, true},
		"between tries":         {try, 2, 100, true},
		"not if it stays small": {write, 2, 2, false},
		"not in an outage":      {write, 0, 100, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				validator, began := script(refusal(pause.Milliseconds(), c.pace)), time.Now()
				_, gateway := connect(t, client.Config{}, validator)
				gateway.ReportOutbox(func() (int64, time.Duration) { return 1 + int64(c.perSecond*time.Since(began).Seconds()), 0 })
				c.send(t, gateway)
				synctest.Wait()
				got := validator.checkIns
				if !c.want && len(got) > 0 || c.want && (len(got) == 0 || len(got) > 8 || got[len(got)-1].Waiting < 250) {
					t.Errorf("in a pause of %v it reported %+v", pause, got)
				}
			})
		})
	}
}

func TestAGatewayReportsItsGrowingOutboxWhileNoWriteIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator, began := script(refusal(45_000, 0)), time.Now()
		_, gateway := connect(t, client.Config{Timeout: time.Hour}, validator)
		gateway.ReportOutbox(func() (int64, time.Duration) { return 1 + int64(20*time.Since(began).Seconds()), time.Since(began) })
		done := make(chan error)
		go func() { done <- gateway.Write(t.Context(), entries(1)...) }()
		time.Sleep(40 * time.Second)
		validator.mu.Lock()
		got := slices.Clone(validator.checkIns)
		validator.mu.Unlock()
		if err := <-done; err != nil || len(got) == 0 || len(got) > 8 || got[len(got)-1].Waiting < 700 {
			t.Errorf("by the time that 800 waited it had reported %+v, and the write gave %v", got, err)
		}
	})
}

func TestAWriteThatHangsOnItsWayIsReportedAsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		validator := script()
		validator.delay = 8 * time.Second
		_, gateway := connect(t, client.Config{}, validator)
		done := make(chan error)
		go func() { done <- gateway.Write(t.Context(), entries(1)...) }()
		time.Sleep(7 * time.Second)
		validator.mu.Lock()
		hanging := slices.Clone(validator.checkIns)
		validator.mu.Unlock()
		if len(hanging) != 1 || hanging[0].Waiting != 1 {
			t.Errorf("unasked, it reported %+v", hanging)
		}
		if _, err := gateway.CheckIn(t.Context()); err != nil || <-done != nil {
			t.Fatal("the check-in or the write failed:", err)
		}
		if got := validator.checkIns; len(got) != 3 || got[1].Waiting != 1 || got[2].Waiting != 0 {
			t.Errorf("it reported %+v", got)
		}
	})
}

func TestAGatewayThatHasDrainedSaysSoIfItsReportsAreInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		delay     time.Duration
		duplicate bool
		want      int
	}{
		"a late request": {delay: 500 * time.Millisecond, want: 1},
		"a duplicate":    {duplicate: true, want: 1},
		"neither":        {},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				validator := script(api.Result{}, api.Result{Outcome: api.Committed, Position: 1, Duplicate: c.duplicate})
				validator.delay = c.delay
				_, gateway := connect(t, client.Config{}, validator)
				var uncommitted atomic.Int64
				gateway.ReportOutbox(func() (int64, time.Duration) { return uncommitted.Load(), 0 })
				for _, left := range []int64{5, 0, 0} {
					uncommitted.Store(left)
					if err := gateway.Write(t.Context(), entries(1)...); err != nil {
						t.Fatal(err)
					}
				}
				if got := validator.checkIns; len(got) != c.want || c.want > 0 && got[0].Waiting != 0 {
					t.Errorf("it checked in with %+v", got)
				}
			})
		})
	}
}

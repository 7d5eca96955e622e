package outbox_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/outbox"
)

// between stands between an outbox and its log.
type between struct {
	client.Transport
	// onWrite may replace the results.
	onWrite  func(context.Context, []api.Result) error
	onLookup func(context.Context)
}

func (b between) WriteOrdered(ctx context.Context, order api.Order, writes []api.Write) ([]api.Result, uint64, error) {
	results, epoch, err := b.Transport.WriteOrdered(ctx, order, writes)
	if err == nil && b.onWrite != nil {
		err = b.onWrite(ctx, results)
	}
	return results, epoch, err
}

func (b between) LookupOwn(ctx context.Context, request api.OwnLookup) (api.Record, uint64, error) {
	if b.onLookup != nil && request.LaterFrom == 0 {
		b.onLookup(ctx)
	}
	if ctx.Err() != nil {
		return api.Record{}, 0, ctx.Err()
	}
	return b.Transport.LookupOwn(ctx, request)
}

func (s *shop) restartBehind(b between) {
	b.Transport = s.log.Cluster().Transports[0]
	s.cfg.Cluster, s.cfg.Unordered = client.Config{Transports: []client.Transport{b}}, false
	s.restart()
}

func TestACancellationLeavesOtherRefusedTransfersCancellable(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		s.log.Judge(always(api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 1}))
		var underWay atomic.Int64
		s.restartBehind(between{onWrite: func(ctx context.Context, _ []api.Result) error {
			underWay.Add(1)
			defer underWay.Add(-1)
			pause.For(ctx, 200*time.Millisecond)
			return ctx.Err()
		}})
		references := s.putMany(100)
		for _, reference := range references[50:] {
			waitFor(s.t, "a request", func() bool { return underWay.Load() > 0 })
			_, err := s.Cancel(reference)
			must(s.t, err)
		}
		// The rest stay cancellable after a stop between two requests.
		waitFor(s.t, "an answer", func() bool { return underWay.Load() == 0 })
		s.log.SetDown(true)
		s.restart()
		for _, reference := range references[:50] {
			wantRefusal(s.t, outbox.Unconfirmed)(s.Cancel(reference))
		}
		s.log.Judge(nil)
		s.log.SetDown(false)
		if s.drain(); s.Status().Cancelled != 100 {
			s.t.Errorf("the status is %+v", s.Status())
		}
		s.wantLog()
	})
}

func TestPuttingLostTransfersAgainDoesNotHoldUpARecovery(t *testing.T) {
	inSimulatedTime(t, func(s *shop, _ *atomic.Int64) {
		references := s.putMany(200)
		s.drain()
		time.Sleep(2 * keep)
		s.restartBehind(between{onLookup: func(ctx context.Context) { pause.For(ctx, time.Second) }})
		s.log.Restore(0)
		waitFor(s.t, "lost transfers", func() bool { return s.Status().Lost > 0 })
		for _, reference := range references[:100] {
			s.put(reference)
			time.Sleep(time.Second)
		}
		if synctest.Wait(); len(s.log.Payloads()) != 100 {
			s.t.Errorf("the log holds %d of 100", len(s.log.Payloads()))
		}
	})
}

// A proxy has repeated a request that had committed, and has passed on the refusal of the repeat.
func TestARefusedTransferThatHasCommittedIsNotRenewed(t *testing.T) {
	s := newShop(t, outbox.Config{})
	var hidden atomic.Bool
	s.restartBehind(between{onWrite: func(_ context.Context, results []api.Result) error {
		if hidden.CompareAndSwap(false, true) {
			results[0] = api.Result{Outcome: api.Refused, Reason: api.NoLeader, RetryAfterMS: 1}
			s.log.HideLater()
			s.forgetAll()
		}
		return nil
	}})
	s.put("a")
	s.await("a", outbox.TooOld)
}

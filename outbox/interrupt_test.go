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
	if b.onLookup != nil {
		b.onLookup(ctx)
	}
	if ctx.Err() != nil {
		return api.Record{}, 0, ctx.Err()
	}
	return b.Transport.LookupOwn(ctx, request)
}

func (s *shop) restartBehind(b between) {
	b.Transport = s.log.Cluster().Transports[0]
	s.cfg.Cluster, s.cfg.Unordered = client.Config{LogID: s.cfg.Cluster.LogID, Transports: []client.Transport{b}}, false
	s.restart()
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

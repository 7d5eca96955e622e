package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/frontend/limits"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/frontend/service/servicetest"
)

// growing is a log that grows at a steady rate, and whose records take time to read.
type growing struct {
	service.Service
	began       time.Time
	first, rate uint64
	perRecord   time.Duration
	busy        atomic.Int64
}

func (g *growing) Applied() (uint64, <-chan struct{}) {
	return g.first + uint64(time.Since(g.began).Seconds()*float64(g.rate)), nil
}

func (g *growing) Scan(from uint64, limit int, _ api.Filter, _ func(*api.Record)) (api.Page, error) {
	last, _ := g.Applied()
	next := min(from+uint64(limit), last+1)
	took := time.Duration(next-from) * g.perRecord
	g.busy.Add(int64(took))
	time.Sleep(took)
	return api.Page{Next: next, Last: last}, nil
}

// follow has readers go through a log from its start for a time, and returns how many reached its end.
func (g *growing) follow(t *testing.T, readers int, length time.Duration) (caughtUp int) {
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	budget := limits.NewFor(4, config.Limits{Readers: readers})
	var all sync.WaitGroup
	var count atomic.Int32
	for range readers {
		all.Go(func() {
			r, err := Open(ctx, g, budget, Request{Token: servicetest.ReadToken, Start: service.Start{From: 1}})
			for err == nil && (r.Last == 0 || r.Next+liveRecords/2 < r.Last) {
				_, err = r.takeTurn(ctx, new([]byte), pieceBytes, pieceRecords)
			}
			if err == nil {
				count.Add(1)
			}
		})
	}
	all.Wait()
	return int(count.Load())
}

func TestReadersThatStoppedInARushCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers, rate = 6, 85_000
		log := &growing{Service: servicetest.New(), began: time.Now(), first: 3 * rate, rate: rate, perRecord: 800 * time.Nanosecond}
		if got := log.follow(t, readers, 5*time.Second); got != readers {
			t.Errorf("%d of %d readers caught up", got, readers)
		}
	})
}

func TestReplaysThatOutrunTheLogLeaveTheCoresToWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 5 * time.Second
		log := &growing{Service: servicetest.New(), began: time.Now(), first: 1e9, rate: 10_000, perRecord: 800 * time.Nanosecond}
		log.follow(t, 6, length)
		if busy := time.Duration(log.busy.Load()); busy > length*3/10 {
			t.Errorf("they had one core of four for %v in %v", busy, length)
		}
	})
}

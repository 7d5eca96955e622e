package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/check"
	"github.com/weirlog/weir/internal/lab/load"
	"github.com/weirlog/weir/internal/lab/report"
)

const (
	readBackWorkers = 128
	readBackQueue   = 4096
)

// readBacks looks up writes as soon as they are acknowledged.
type readBacks struct {
	site   *site
	ledger *check.Ledger
	queue  chan load.Receipt

	turn, pending              atomic.Int64
	done, unavailable, skipped atomic.Int64
}

func newReadBacks(r *run, ledger *check.Ledger) *readBacks {
	return &readBacks{site: r.site, ledger: ledger, queue: make(chan load.Receipt, readBackQueue)}
}

// ReadBack implements part of load.Observer.
func (b *readBacks) ReadBack(receipt load.Receipt) {
	b.pending.Add(1)
	select {
	case b.queue <- receipt:
	default:
		b.skipped.Add(1)
		b.pending.Add(-1)
	}
}

func (b *readBacks) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range readBackWorkers {
		workers.Go(func() {
			for {
				select {
				case receipt := <-b.queue:
					b.lookUp(ctx, &receipt)
					b.pending.Add(-1)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	workers.Wait()
}

// lookUp names no position, so it tests the default, linearizable read. Behind
// a proxy nobody knows which validator acknowledged, and each takes its turn.
func (b *readBacks) lookUp(ctx context.Context, receipt *load.Receipt) {
	turn := int(b.turn.Add(1))
	if others := len(b.site.validators.all()) - 1; b.site.direct && others > 0 {
		turn = receipt.Endpoint + 1 + turn%others
	}
	var record api.Record
	err := b.site.validators.at(turn).get(ctx, api.PathLookup+"?gateway="+receipt.Gateway+"&id="+receipt.ID.String(), &record)
	switch failure, _ := errors.AsType[*api.Error](err); {
	case api.ReasonOf(err) == api.TooOld:
		b.ledger.TooOld(&receipt.Attempt, failure.FirstPosition-1)
	case err == nil:
		b.ledger.ReadBack(&receipt.Attempt, &record)
	case api.ReasonOf(err) == api.NotFound:
		b.ledger.ReadBack(&receipt.Attempt, nil)
	default:
		b.unavailable.Add(1)
		return
	}
	b.done.Add(1)
}

func (b *readBacks) fill(m *report.Run) {
	m.Counts.ReadBacks, m.Counts.ReadBacksUnavailable = b.done.Load(), b.unavailable.Load()
	m.Counts.ReadBacksSkipped = b.skipped.Load() + b.pending.Load()
}

package outbox

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/base/pause"
)

const (
	// A batch has so many transfers and bytes at most, and so many seconds' worth of the cluster's pace.
	batchWrites  = 4096
	batchBytes   = 4 << 20
	batchSeconds = 2
	// An ordered call ends at its first invalid write, which may be one of many, and wastes the
	// rest. So the next has only fewWrites for each conflict that it met, and widening times as many after each that succeeds.
	fewWrites = 64
	widening  = 8
	noLimit   = 1 << 24
	// lookForCancellations is how often a call that is held up looks whether it should leave a transfer out.
	lookForCancellations = 250 * time.Millisecond
)

// batch is transfers that were taken together.
type batch struct {
	takenRows []*takenRow
	// through is the last key that was looked at.
	through rowKey
	// cancellations is the sender's count, as it was when they were last known to be waiting.
	cancellations uint64
}

// pass sends the waiting transfers from the oldest on, and each new one as it comes. While one
// batch is under way, the next is read from the store, and the verdicts so far are written to it.
type pass struct {
	*sender
	batches  chan *batch
	verdicts chan verdict
	// skipped is set once a transfer has been unsendable.
	skipped atomic.Bool
	// yielded is set once it has passed transfers that wait for their turn. Only the next pass can keep their order.
	yielded bool
	// setAside is set once it has passed adopted rows. When their turn comes it takes no more, since the next pass begins with them.
	setAside bool
	// held is set once it has met a payment that must wait for another outbox's. It takes no more.
	held bool
	// records is take's buffer.
	records []byte
}

// sendTransfers makes one pass. It returns nil when the next should go back for some.
func (s *sender) sendTransfers(ctx context.Context) error {
	p := &pass{sender: s, batches: make(chan *batch), verdicts: make(chan verdict, 2*batchWrites)}
	s.revived.Store(false)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error { return p.read(ctx) })
	if s.gateway.Deadline() > 0 {
		stages.Go(func() error { return p.sendTimed(ctx) })
	} else {
		stages.Go(func() error { return p.send(ctx) })
	}
	stages.Go(func() error { return p.record(ctx) })
	if err := stages.Wait(); !errors.Is(err, errNextPass) {
		return err
	}
	return nil
}

func (p *pass) read(ctx context.Context) error {
	defer close(p.batches)
	var (
		after rowKey
		// Those that were skipped get another try a while after the pass has got as far as owed.
		owed  rowKey
		retry <-chan time.Time
	)
	for !p.revived.Load() {
		last := p.store.summary().LastKey
		if p.skipped.Load() && owed == (rowKey{}) {
			owed = last
		}
		if retry == nil && owed != (rowKey{}) && !later(owed, after) {
			retry = time.After(p.cfg.CheckEvery)
		}
		next, batches, news := new(batch), p.batches, p.newTransfer
		if !later(last, after) {
			batches = nil
		} else if err := p.take(ctx, after, next); err != nil {
			return err
		} else if after, news = next.through, nil; len(next.takenRows) == 0 {
			continue
		}
		select {
		case batches <- next:
			if !later(last, after) {
				pause.For(ctx, pace.Gather)
			}
		case <-news:
		case <-retry:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (s *sender) takeLimit() int {
	if s.health.rejected() { // one write is enough to learn whether that is still so
		return 1
	}
	if pace := s.gateway.Stats().Pace; pace > 0 {
		return int(min(pace*batchSeconds+1, batchWrites))
	}
	return batchWrites
}

func (p *pass) send(ctx context.Context) error {
	defer close(p.verdicts)
	for b := range p.batches {
		for limit := noLimit; ; {
			if p.gateway.Deadline() > 0 {
				return errNextPass
			} else if err := p.awaitVoids(ctx, b); err != nil {
				return err
			}
			if b.takenRows = slices.DeleteFunc(b.takenRows, func(c *takenRow) bool { return c.dropped }); len(b.takenRows) == 0 {
				break
			}
			err := p.write(ctx, b, limit)
			if limit = min(widening*limit, noLimit); err != nil {
				limit = fewWrites * max(b.conflicts(), 1)
			}
			if err := p.conclude(ctx, b.takenRows, err); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *pass) mayAwaitVoids() bool {
	return !p.cfg.Unordered && p.store.summary().Cancelling > 0
}

// awaitVoids drops a batch's cancelled transfers, and returns once the rest cannot overtake any that is being
// cancelled. A copy of that one may still be on its way, and win.
func (p *pass) awaitVoids(ctx context.Context, b *batch) error {
	for ; ctx.Err() == nil; await(ctx, p.voidsChanged) {
		if p.dropCancelled(b); !p.mayAwaitVoids() {
			return nil
		}
		var open []row
		err := p.store.do(func(t *tx) {
			open = t.search(rowKey{}, 1, func(c *chunk) bool { return c.Cancelling > 0 && len(c.Payloads) > 0 && !later(c.First, b.through) },
				func(r record) bool {
					return r.state() == Cancelling && r.payloadBytes() > 0 && !later(r.key(), b.through) && !t.holdsVoid(r)
				})
		})
		if err != nil || len(open) == 0 {
			return err
		}
	}
	return ctx.Err()
}

// write makes one call, for so many of the batch's transfers. If that is all of them, later batches join it
// as they come. It ends the call if a transfer is cancelled meanwhile, so that an outage ends with the void alone.
// It still hears the requests that are under way, since in a rush the void might tell of their commits only much later.
func (p *pass) write(ctx context.Context, b *batch, limit int) error {
	launching, giveUp := context.WithCancel(ctx)
	defer giveUp()
	look := time.NewTicker(lookForCancellations)
	defer look.Stop()
	first, more, ended := entriesOf(b.takenRows[:min(limit, len(b.takenRows))]), make(chan []*client.Entry), make(chan error)
	go func() { ended <- p.gateway.StreamOrderedWhile(ctx, launching, first, more) }()
	var (
		batches <-chan *batch
		offer   chan<- []*client.Entry
		joining []*client.Entry
	)
	if limit >= len(b.takenRows) {
		batches = p.batches
	}
	for cancellations := b.cancellations; ; {
		select {
		case err := <-ended:
			return err
		case next := <-batches:
			if batches = nil; next == nil {
				continue
			}
			b.join(next)
			if p.cancellations.Load() == cancellations && next.cancellations == cancellations && !p.mayAwaitVoids() {
				offer, joining = more, entriesOf(next.takenRows)
			}
		case offer <- joining:
			batches, offer = p.batches, nil
		case <-look.C:
			if p.dropCancelled(b) || p.gateway.Deadline() > 0 {
				giveUp()
			}
		}
	}
}

// conflicts counts those that the last call has met. The log tells of all in one request, though the first ends the call.
func (b *batch) conflicts() (n int) {
	for _, c := range b.takenRows {
		if c.noted.Load() && !c.Committed() {
			n++
		}
	}
	return n
}

// join also forgets the first transfers, if they are settled.
func (b *batch) join(next *batch) {
	for len(b.takenRows) > 0 && b.takenRows[0].noted.Load() {
		b.takenRows[0], b.takenRows = nil, b.takenRows[1:]
	}
	b.takenRows, b.through, b.cancellations = append(b.takenRows, next.takenRows...), next.through, min(b.cancellations, next.cancellations)
}

// dropCancelled reports whether it has found any.
func (p *pass) dropCancelled(b *batch) bool {
	count := p.cancellations.Load()
	if count == b.cancellations {
		return false
	}
	var cancelled []*takenRow
	takenRows := slices.Clone(b.takenRows) // a step may outlive a store that has hung
	err := p.store.do(func(t *tx) {
		cancelled = slices.DeleteFunc(takenRows, func(c *takenRow) bool {
			_, r := t.locate(c.row.key)
			return r == nil || r.state() != Cancelling && r.state() != Cancelled && r.state() != TooOld
		})
	})
	if err != nil {
		return false
	}
	for _, c := range cancelled {
		c.dropped = true
	}
	b.cancellations = count
	return len(cancelled) > 0
}

// conclude takes the verdicts of a call that has ended, and returns its error unless the pass can go on.
func (p *pass) conclude(ctx context.Context, takenRows []*takenRow, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	} else if endsEpoch(err) {
		return err
	}
	p.noteRest(takenRows)
	switch {
	case errors.Is(err, context.Canceled), client.HasReason(err, api.Conflict), client.HasReason(err, api.TooOld),
		client.HasReason(err, api.Expired), client.HasReason(err, api.Late):
		return nil
	case isUnsendable(err):
		c := takenRows[slices.IndexFunc(takenRows, func(c *takenRow) bool { return !c.Committed() })]
		if !p.skipped.Swap(true) {
			p.health.noteUnsendable(c.row, err)
			pause.Wake(p.newTransfer)
		}
		if !p.noteIfHeld(ctx, c) && !p.cfg.Unordered {
			return err
		}
		c.dropped = true
		return nil
	}
	return err
}

// noteIfHeld is for a transfer that cannot be sent, of which no validator gets to say that another outbox has cancelled it, or paid it.
func (p *pass) noteIfHeld(ctx context.Context, c *takenRow) bool {
	v, _ := p.lookUp(ctx, &c.row)
	if v.position != 0 {
		p.note(v)
	}
	return v.position != 0
}

// noteRest takes the verdicts that no callback has, and marks all that have one as dropped.
func (p *pass) noteRest(takenRows []*takenRow) {
	for _, c := range takenRows {
		if c.noted.Load() {
			c.dropped = true
		} else if v := c.verdict(); v.state != "" {
			c.dropped = true
			p.note(v)
		}
	}
}

// note waits only if the store is two batches behind.
func (p *pass) note(v verdict) {
	p.unstored.Add(1)
	p.verdicts <- v
}

// record goes on to the last verdict whatever fails, so that no call is left waiting for it.
func (p *pass) record(ctx context.Context) (failure error) {
	var verdicts []verdict
	for first := range p.verdicts {
		verdicts = append(verdicts[:0], first)
		for range len(p.verdicts) {
			verdicts = append(verdicts, <-p.verdicts)
		}
		if err := p.settle(ctx, verdicts); err != nil {
			failure = err
			pause.Wake(p.newEpoch) // which ends the pass
		}
		p.unstored.Add(-int64(len(verdicts)))
	}
	return failure
}

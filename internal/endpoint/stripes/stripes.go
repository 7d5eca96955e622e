// Package stripes splits a tail among several validators, and puts it together again.
package stripes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/weirlog/weir/api"
)

// stripeEntries is how many entries in a row go to one stripe, so that a replay need not read the others.
const stripeEntries = 8

// Count connections outrun any log. With more, more validators could hold a tail up.
const Count = 2

var errEpochs = errors.New("the validators that share this tail are in different epochs")

// Stripe is one of several tails that together bring the whole log. The zero value brings it all.
type Stripe struct{ Index, Of uint32 }

// From returns the first of the stripe's entries at or after an index.
func (s Stripe) From(index uint64) uint64 {
	of, row := uint64(max(s.Of, 1)), index/stripeEntries
	return max(index, (row+(uint64(s.Index)+of-row%of)%of)*stripeEntries)
}

// Deliver takes a page, and the epoch that its validator stated.
type Deliver = func(page api.Page, epoch uint64) error

type arrival struct {
	stripe int
	page   api.Page
	epoch  uint64
}

// Merge runs a tail for each of so many stripes, and delivers their records from a position on,
// once each and in order, until anything fails. Stripes may overlap. If all of them skip a
// position, the page after the gap is delivered, for the caller to reject.
func Merge(ctx context.Context, next uint64, stripes int, tail func(context.Context, Stripe, Deliver) error, deliver Deliver) error {
	var tails sync.WaitGroup
	defer tails.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Each stripe may have a page here for each entry of a row, so that it unpacks that row during the others' turns.
	arrivals, places := make(chan arrival, stripes*stripeEntries), make([]chan struct{}, stripes)
	for i := range places {
		places[i] = make(chan struct{}, stripeEntries)
		tails.Go(func() {
			cancel(tail(ctx, Stripe{uint32(i), uint32(stripes)}, func(page api.Page, epoch uint64) error {
				select {
				case places[i] <- struct{}{}:
					arrivals <- arrival{i, page, epoch}
				case <-ctx.Done():
				}
				return ctx.Err()
			}))
		})
	}
	var epoch uint64
	for waiting := map[int][]*api.Page{}; ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case a := <-arrivals:
			if epoch = cmp.Or(epoch, a.epoch); a.epoch != epoch {
				return errEpochs
			}
			waiting[a.stripe] = append(waiting[a.stripe], &a.page)
		}
		for len(waiting) > 0 {
			stripe, page := earliest(waiting)
			if start(page) > next && len(waiting) < stripes {
				break
			}
			if waiting[stripe] = slices.Delete(waiting[stripe], 0, 1); len(waiting[stripe]) == 0 {
				delete(waiting, stripe)
			}
			<-places[stripe]
			for len(page.Records) > 0 && page.Records[0].Position < next {
				page.Records = page.Records[1:]
			}
			if count := len(page.Records); count > 0 {
				next = page.Records[count-1].Position + 1
				if !page.Cursor.IsZero() { // it vouches only for its own stripe
					page.Cursor = page.Cursor.At(next - 1)
				}
				if err := deliver(*page, epoch); err != nil {
					return err
				}
			}
		}
	}
}

func earliest(queues map[int][]*api.Page) (stripe int, page *api.Page) {
	for i, queue := range queues {
		if p := queue[0]; page == nil || start(p) < start(page) {
			stripe, page = i, p
		}
	}
	return stripe, page
}

// start is zero for an empty page.
func start(page *api.Page) uint64 {
	if len(page.Records) == 0 {
		return 0
	}
	return page.Records[0].Position
}

package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// stretchesAhead is how many stretches of the log are fetched while one is
// visited, on a wide line. Each holds at most two pages.
const stretchesAhead = 6

// wideLineRate, in bytes a second, leaves each stretch enough of the line that its validator does not take it for stalled.
const wideLineRate = 256 << 10

type fetched struct {
	records []api.Record
	err     error
	// wide is whether the page has shown that the line can be shared.
	wide bool
}

// ReadRange visits up to limit records in order, as far as the log reached when
// it began.
func ReadRange(ctx context.Context, read Pages, query client.Query, limit uint64, visit func(*api.Record) error) error {
	query.Limit = int(min(limit, api.MaxPageRecords))
	first, err := read(ctx, query)
	if err == nil && len(first.Records) == 0 && first.Next <= first.Last {
		err = api.Errorf(api.CatchingUp, "the validator gave no record, though the log goes on to position %d", first.Last)
	}
	if err != nil || len(first.Records) == 0 {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := first.Records[0].Position
	end := start + min(limit-1, first.Last-start)

	var stretches []chan fetched
	next := first.Next
	keepFetching := func(count int) {
		for ; len(stretches) < count && next <= end; next += api.MaxPageRecords {
			pages := make(chan fetched, 1)
			stretches = append(stretches, pages)
			go fetchStretch(ctx, read, first.Epoch, next, min(next+api.MaxPageRecords-1, end), pages)
		}
	}
	keepFetching(1)
	visitPage := func(page fetched) error {
		for i := range page.records {
			if err := visit(&page.records[i]); err != nil {
				return err
			}
		}
		return cmp.Or(page.err, ctx.Err())
	}
	if err := visitPage(fetched{records: first.Records}); err != nil {
		return err
	}
	for len(stretches) > 0 {
		for page := range stretches[0] {
			if page.wide {
				keepFetching(1 + stretchesAhead)
			}
			if err := visitPage(page); err != nil {
				return err
			}
		}
		if ctx.Err() != nil { // the stretch may have been cut short
			break
		}
		stretches = stretches[1:]
		keepFetching(1)
	}
	return ctx.Err()
}

// fetchStretch needs no leader, since the positions are known to be committed.
func fetchStretch(ctx context.Context, read Pages, epoch, from, through uint64, pages chan<- fetched) {
	defer close(pages)
	for from <= through {
		began := time.Now()
		page, err := read(ctx, client.Query{From: from, Epoch: epoch, Limit: int(through - from + 1), MinPosition: through})
		bytes := float64(bytesOnLine(page.Records))
		wide := bytes >= max(leastPageBytes, wideLineRate*time.Since(began).Seconds())
		select {
		case pages <- fetched{page.Records, err, wide}:
		case <-ctx.Done():
			return
		}
		if from = page.Next; err != nil {
			return
		}
	}
}

// BeforeEnd returns a query that starts n records before the end, or at the oldest held.
func BeforeEnd(ctx context.Context, read Pages, n uint64) (client.Query, error) {
	page, err := read(ctx, client.Query{Limit: 1})
	query := client.Query{From: page.Last + 1 - min(n, page.Last), Epoch: page.Epoch}
	if oldest := page.Next - uint64(len(page.Records)); err == nil && query.From < oldest { // an archive may hold the rest
		_, err = read(ctx, client.Query{From: query.From, Epoch: page.Epoch, Limit: 1})
		if gone, ok := errors.AsType[*api.Error](err); ok && gone.Reason == api.Trimmed {
			query.From, err = gone.FirstPosition, nil
		}
	}
	return query, err
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/endpoint/nearest"
)

var (
	errQuiet   = errors.New("the validator sent no record")
	errStopped = errors.New("the reader stopped")
)

// Tail is Follow, record by record, from a position. Zero means the oldest still held, and any
// above 1 is refused once the log has left the first epoch. To resume later, give Follow the last record's Cursor.
func (c *Client) Tail(ctx context.Context, from uint64) iter.Seq2[api.Record, error] {
	return func(yield func(api.Record, error) bool) {
		for page, err := range c.Follow(ctx, Query{From: from}) {
			for i := 0; i < len(page.Records) && err == nil; i++ {
				if err = context.Cause(ctx); err == nil && !yield(page.Records[i], nil) {
					return
				}
			}
			if err != nil {
				yield(api.Record{}, err)
				return
			}
		}
	}
}

// Follow yields the records that a query picks, once each and in order, waiting for new ones.
// It has no use for the query's Limit and MinPosition. It yields pages, so that a reader of rare
// records can store how far it has looked: a page may be empty, and its Cursor is where to resume.
//
// It outlasts any outage by resuming at another validator. It also leaves one
// that sends no record for the client's Timeout, since a validator that is cut
// off from the rest looks just like an idle one. The last thing yielded is the
// error that retrying cannot cure: the context's, an *EpochError, ErrWrongLog or
// ErrGap from every endpoint, or an *api.Error such as api.Trimmed.
func (c *Client) Follow(ctx context.Context, query Query) iter.Seq2[api.Page, error] {
	query.Limit, query.MinPosition = 0, 0
	return func(yield func(api.Page, error) bool) {
		err := query.check()
		if err == nil {
			err = c.tail(ctx, query, func(page api.Page) bool { return yield(page, nil) })
		}
		if !errors.Is(err, errStopped) {
			yield(api.Page{}, err)
		}
	}
}

func (c *Client) tail(ctx context.Context, query Query, yield func(api.Page) bool) error {
	var stalls stalls
	fromOldest := query.next() == 0
	for onlyStrangers := 0; ; { // rounds in a row
		var err error
		// One name may stand for several turns, so each of them must agree.
		served, allStrangers, allGaps := false, true, true
		for turn := range c.data.Round(ctx, false) {
			before, load := query.next(), tailLoad{since: time.Now(), stalls: &stalls}
			err = asStranger(c.follow(ctx, turn, &query, &load, yield))
			served = served || query.next() != before
			allStrangers, allGaps = allStrangers && isStranger(err) && !load.moved, allGaps && errors.Is(err, ErrGap) && !served
			switch {
			case fromOldest && query.Cursor.IsZero() && errors.As(err, new(*EpochError)): // it has read nothing that could be undone
				query.From, query.Epoch = 0, 0
			case errors.Is(err, errStopped), permanent(err) && !load.moved:
				return err
			case ctx.Err() != nil:
				return context.Cause(ctx)
			case errors.Is(err, errQuiet), errors.Is(err, nearest.ErrSilent):
				served = true
			case passRanOut(err):
			case !load.moved:
				turn.Leave(err)
			case c.onFailure != nil:
				c.onFailure(err)
			}
			if load.moved || passRanOut(err) { // the failure may not be this endpoint's
				break
			}
			if errors.Is(err, errQuiet) && !turn.Best && rand.IntN(2) == 0 { // most likely the log is idle, which must not drive a tail far away
				break
			}
		}
		if allGaps && err != nil {
			return err
		}
		if onlyStrangers++; !allStrangers || err == nil {
			onlyStrangers = 0
		} else if onlyStrangers == strangerRounds {
			return fmt.Errorf("%w: %w", ErrWrongLog, err)
		}
		if !served && pauseAfterRound(ctx) != nil {
			return context.Cause(ctx)
		}
	}
}

// follow yields one validator's records for as long as it has any. A heavy tail may move on to others.
func (c *Client) follow(ctx context.Context, first turn, query *Query, load *tailLoad, yield func(api.Page) bool) error {
	sources := []turn{first}
	for load.moved = false; ; load.moved = true {
		err := c.followFrom(ctx, sources, query, load, yield)
		move, ok := errors.AsType[moveError](err)
		if !ok {
			return err
		}
		sources = move.to
	}
}

func (c *Client) followFrom(caller context.Context, sources []turn, query *Query, load *tailLoad, yield func(api.Page) bool) (err error) {
	var reviews sync.WaitGroup
	defer reviews.Wait()
	ctx, cancel := context.WithCancelCause(caller)
	defer cancel(nil)
	from := query.next()
	for _, source := range sources {
		watched, end := source.Begin(caller)
		context.AfterFunc(watched, func() { cancel(context.Cause(watched)) })
		defer func() {
			end(!errors.Is(context.Cause(watched), nearest.ErrSilent) && (caller.Err() == nil || query.next() != from))
		}()
	}
	quiet := time.AfterFunc(c.timeout, func() { cancel(errQuiet) })
	defer quiet.Stop()

	// Positions mean nothing in another log, such as one founded at the same address.
	info := api.Info{Epoch: query.Cursor.Epoch}
	if !load.moved { // or else it has just asked
		if info, err = c.meet(ctx, sources[0].Endpoint); err != nil {
			return err
		}
	}
	if query.isBare() && info.Epoch == api.FirstEpoch { // so that it outlasts a later epoch
		query.Epoch = api.FirstEpoch
	}
	if err := c.fixStart(ctx, sources[0], query, info.Epoch, func() { quiet.Reset(c.timeout) }); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	var reviewing atomic.Bool
	reviewIfHeavy := func() {
		if load.heavyPace.Load() != 0 && !reviewing.Swap(true) {
			r := review{c, *query, sources, load}
			reviews.Go(func() {
				defer reviewing.Store(false)
				if better := r.await(ctx); better != nil {
					cancel(moveError{better})
				}
			})
		}
	}
	reviewIfHeavy()
	// A slow reader is not a quiet validator, though bytes go on arriving for a moment.
	var yielding sync.Mutex
	watch := func(ctx context.Context, source turn) context.Context {
		return endpoint.WithProgress(c.naming(ctx), func() { // one record may take longer
			if yielding.TryLock() {
				quiet.Reset(c.timeout)
				yielding.Unlock()
			}
			source.Heard()
		})
	}
	heardAt := slices.Repeat([]time.Time{time.Now()}, len(sources))
	err = tailFrom(ctx, sources, heardAt, query.plain(c.log), watch, func(page api.Page, stated uint64) (err error) {
		if page.Next, err = positionAfter(&page, query.next(), query.Filter); err != nil || page.Next == query.next() && page.Undated == 0 {
			return err // a keep-alive does not show that the validator is current
		}
		if err := cmp.Or(c.stamp(&page, *query, cmp.Or(stated, info.Epoch)), query.Filter.CheckCount(&page)); err != nil {
			return err
		}
		for _, source := range sources {
			source.Heard()
		}
		yielding.Lock()
		defer yielding.Unlock()
		quiet.Stop()
		load.add(&page, *query)
		*query = Query{Cursor: page.Cursor, Filter: query.Filter}
		reviewIfHeavy()
		if !yield(page) {
			return errStopped
		}
		quiet.Reset(c.timeout)
		return ctx.Err()
	})
	if errors.Is(context.Cause(ctx), errQuiet) {
		reviews.Wait()
		load.stalls.note(sources, heardAt, c.timeout*3/4)
	}
	if !errors.Is(err, errStopped) && ctx.Err() != nil && caller.Err() == nil {
		return context.Cause(ctx)
	}
	return asEpochError(err, *query, info.Epoch)
}

// fixStart gives a tail from the oldest record its position. If it asked for the oldest at each connection, it could pass a trim unawares.
func (c *Client) fixStart(ctx context.Context, source turn, query *Query, epoch uint64, onProgress func()) error {
	if query.next() != 0 || !query.Filter.IsZero() { // a filter starts at position 1
		return nil
	}
	page, stated, err := source.Endpoint.Read(endpoint.WithProgress(c.naming(ctx), func() { onProgress(); source.Heard() }), Query{Limit: 1})
	if err == nil {
		err = c.stamp(&page, Query{}, cmp.Or(stated, epoch))
	}
	if err == nil {
		query.From, query.Epoch = page.Next-uint64(len(page.Records)), page.Epoch
	}
	return err
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/endpoint"
)

var (
	errQuiet   = errors.New("the validator sent no record")
	errStopped = errors.New("the reader stopped")
)

// Tail is Follow, record by record, from a position of the first epoch. Position zero
// means the oldest still held. To resume later, give Follow the last record's Cursor.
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
	endpoints := len(c.data.endpoints)
	failures, gaps, strangers := 0, 0, 0
	for turn := c.data.turn.Load(); ; turn++ {
		before, began := query.next(), time.Now()
		err := asStranger(c.follow(ctx, c.data.at(turn), &query, yield))
		if query.next() != before {
			failures, gaps = 0, 0
			c.data.heard(turn)
		} else if ctx.Err() != nil && c.data.silentTooLong(turn, began) {
			c.data.leave(turn, nil) // the log may only be idle
		}
		if errors.Is(err, ErrGap) {
			gaps++
		}
		if strangers++; !isStranger(err) {
			strangers = 0
		}
		switch {
		case strangers == strangerRounds*endpoints:
			return fmt.Errorf("%w: %w", ErrWrongLog, err)
		case errors.Is(err, errStopped), permanent(err), gaps == endpoints:
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, errQuiet):
			continue
		}
		if c.data.onFailure != nil {
			c.data.onFailure(err)
		}
		if failures++; failures%endpoints == 0 {
			if err := pauseAfterRound(ctx); err != nil {
				return err
			}
		}
	}
}

// follow yields one validator's records for as long as it has any.
func (c *Client) follow(ctx context.Context, t Transport, query *Query, yield func(api.Page) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	quiet := time.AfterFunc(c.timeout, func() { cancel(errQuiet) })
	defer quiet.Stop()

	// Positions mean nothing in another log, such as one founded at the same address.
	info, err := c.meet(ctx, t)
	if err != nil {
		return err
	}
	arriving := endpoint.WithProgress(c.naming(ctx), func() { quiet.Reset(c.timeout) }) // one record may take longer
	err = t.Tail(arriving, query.plain(c.log), func(page api.Page, stated uint64) (err error) {
		if page.Next, err = positionAfter(&page, query.next(), query.Filter); err != nil || page.Next == query.next() && page.Undated == 0 {
			return err // a keep-alive does not show that the validator is current
		}
		if err := c.stamp(&page, *query, cmp.Or(stated, info.Epoch)); err != nil {
			return err
		}
		quiet.Stop() // a slow reader is not a quiet validator
		*query = Query{Cursor: page.Cursor, Filter: query.Filter}
		if !yield(page) {
			return errStopped
		}
		quiet.Reset(c.timeout)
		return ctx.Err()
	})
	if !errors.Is(err, errStopped) && errors.Is(context.Cause(ctx), errQuiet) {
		return errQuiet
	}
	return asEpochError(err, *query, info.Epoch)
}

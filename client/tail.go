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

// Tail yields every record from a position on, once each and in order, waiting
// for new ones. Position zero means the oldest still held.
//
// It outlasts any outage by resuming at another validator. It also leaves one
// that sends no record for the client's Timeout, since a validator that is cut
// off from the rest looks just like an idle one. The last thing yielded is the
// error that retrying cannot cure: the context's, an *EpochError, ErrWrongLog or
// ErrGap from every endpoint, or an *api.Error such as api.Trimmed.
//
// The tail keeps to the epoch that the client has accepted when Tail is called. A reader
// that resumes from a stored position gives its epoch in the Config, or uses TailIn.
func (c *Client) Tail(ctx context.Context, from uint64) iter.Seq2[api.Record, error] {
	r := c.beginReading(0)
	return func(yield func(api.Record, error) bool) {
		r, next := r, uint64(0)
		leave := c.takeBookmark(&r, from, api.Filter{})
		var ended error
		err := c.pages(ctx, &r, from, api.Filter{}, func(page api.Page) bool {
			for _, record := range page.Records {
				if ended = context.Cause(ctx); ended != nil {
					return false
				}
				if next = record.Position + 1; !yield(record, nil) {
					return false
				}
			}
			return true
		})
		err = cmp.Or(err, ended)
		if leave(next, err); err != nil {
			yield(api.Record{}, err)
		}
	}
}

// TailFiltered is Tail for the records that a filter picks, with from as in a Query.
// It yields pages, so that a reader of rare records can store how far it has looked:
// a page may be empty, and its Next is the position to resume from.
//
// It never ends by itself, since a record of any time may yet commit.
func (c *Client) TailFiltered(ctx context.Context, from uint64, filter api.Filter) iter.Seq2[api.Page, error] {
	return c.TailIn(ctx, 0, from, filter)
}

// TailIn is TailFiltered for a reader that names the epoch of its position, as in a
// Query. Readers that share a Client need it.
func (c *Client) TailIn(ctx context.Context, epoch, from uint64, filter api.Filter) iter.Seq2[api.Page, error] {
	r := c.beginReading(epoch)
	return func(yield func(api.Page, error) bool) {
		r, next := r, uint64(0)
		leave := c.takeBookmark(&r, from, filter)
		err := c.pages(ctx, &r, from, filter, func(page api.Page) bool {
			next = page.Next
			return yield(page, nil)
		})
		if leave(next, err); err != nil {
			yield(api.Page{}, err)
		}
	}
}

// pages returns nil if the reader has stopped.
func (c *Client) pages(ctx context.Context, r *reading, from uint64, filter api.Filter, yield func(api.Page) bool) error {
	if err := filter.Check(); err != nil {
		return err
	}
	if err := c.tail(ctx, r, from, filter, yield); !errors.Is(err, errStopped) {
		return c.tell(r.told, err)
	}
	return nil
}

func (c *Client) tail(ctx context.Context, r *reading, next uint64, filter api.Filter, yield func(api.Page) bool) error {
	endpoints := len(c.data.endpoints)
	failures, gaps, strangers := 0, 0, 0
	for turn := c.data.turn.Load(); ; turn++ {
		before, began := next, time.Now()
		err := asStranger(c.follow(ctx, c.data.at(turn), r, &next, filter, yield))
		if next != before {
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
func (c *Client) follow(ctx context.Context, t Transport, r *reading, next *uint64, filter api.Filter, yield func(api.Page) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	quiet := time.AfterFunc(c.timeout, func() { cancel(errQuiet) })
	defer quiet.Stop()

	// Positions mean nothing in another log, such as one founded at the same address.
	if err := c.identify(ctx, t, r.epoch); err != nil {
		return err
	}
	r.epoch = cmp.Or(r.epoch, c.learned().Epoch)
	if err := c.checkStart(*r, *next); err != nil {
		return err
	}
	r.since = r.epoch                                                                   // for every later position
	before, epoch := c.newestEpoch(), uint64(0)                                         // one validator serves the whole stream
	arriving := endpoint.WithProgress(c.naming(ctx), func() { quiet.Reset(c.timeout) }) // one record may take longer
	err := t.Tail(arriving, *next, filter, func(page api.Page, stated uint64) (err error) {
		if epoch == 0 || stated != 0 && stated != epoch {
			epoch, err = c.answeredIn(ctx, t, before, stated)
		}
		if err = cmp.Or(c.checkEpoch(r.epoch, epoch), err); err != nil {
			return err
		}
		if page.Next, err = positionAfter(&page, *next, filter); err != nil || page.Next == *next && page.Undated == 0 {
			return err // a keep-alive does not show that the validator is current
		}
		quiet.Stop() // a slow reader is not a quiet validator
		*next = page.Next
		setEpoch(&page, r.epoch)
		if !yield(page) {
			return errStopped
		}
		quiet.Reset(c.timeout)
		return ctx.Err()
	})
	if !errors.Is(err, errStopped) && errors.Is(context.Cause(ctx), errQuiet) {
		return errQuiet
	}
	return err
}

package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/weirlog/weir/api"
)

// Query picks a stretch of the log.
type Query struct {
	// Cursor, from a page or a record, says where to go on. If the log no longer holds all that
	// was read through it, the read fails with an *EpochError. It takes the place of From and Epoch.
	Cursor api.Cursor
	// From is the first position wanted. Zero means the oldest still held.
	From uint64
	// Epoch is that of From and MinPosition, such as an Entry's. It may be zero only while the log is in api.FirstEpoch.
	Epoch uint64
	// Limit is the most records wanted. Zero leaves it to the validator.
	Limit int
	// MinPosition, if set, lets any validator that has applied that position
	// answer alone. Otherwise the read sees every write acknowledged before it.
	MinPosition uint64
	// With a Filter, a From of zero means the start of the log: if a trimmed record may
	// match, the error is api.Trimmed, and its FirstPosition is where the rest begins.
	Filter api.Filter
}

// Read returns one page of the log. It may be shorter than the limit even when
// more follows: the reader is at the end once Next is past Last. With a filter, a
// page may be empty, and a record that commits later may still be in its range.
//
// To go on, give the page's Cursor in the next query.
func (c *Client) Read(ctx context.Context, query Query) (api.Page, error) {
	if err := query.check(); err != nil {
		return api.Page{}, err
	}
	page, epoch, err := read(ctx, c, 0, func(ctx context.Context, t Transport) (page api.Page, epoch uint64, err error) {
		if page, epoch, err = t.Read(ctx, query.plain(c.log)); err == nil {
			_, err = positionAfter(&page, query.next(), query.Filter)
		}
		return page, epoch, asEpochError(err, query, epoch)
	})
	if err == nil {
		err = cmp.Or(c.stamp(&page, query, epoch), query.Filter.CheckCount(&page))
	}
	if err != nil {
		return api.Page{}, err
	}
	return page, nil
}

// Lookup finds a write by its ID. If that has not committed, the error is an
// *api.Error with the reason api.NotFound; an attempt in flight may yet commit, so
// only writing it again gives a final answer. A name that no gateway has gives
// api.UnknownGateway. api.TooOld says that the write may have committed and been forgotten.
func (c *Client) Lookup(ctx context.Context, gateway string, id api.ID) (api.Record, error) {
	return c.lookUp(ctx, 0, func(ctx context.Context, t Transport) (api.Record, uint64, error) { return t.Lookup(ctx, gateway, id) })
}

// Lookup is Client.Lookup for the gateway's own writes, and needs no token. The key
// must not be retired, and finds what the gateway's earlier keys wrote as well. It fails with
// an *EpochError if a write would, so that its answer is of the gateway's own epoch.
func (g *Gateway) Lookup(ctx context.Context, id api.ID) (api.Record, error) {
	return g.lookUp(ctx, api.OwnLookup{ID: id})
}

func (g *Gateway) lookUp(ctx context.Context, request api.OwnLookup) (api.Record, error) {
	return g.client.lookUp(ctx, g.client.Epoch(), func(ctx context.Context, t Transport) (api.Record, uint64, error) {
		return t.LookupOwn(ctx, g.signed(request))
	})
}

// signed is for a client that knows its log.
func (g *Gateway) signed(request api.OwnLookup) api.OwnLookup {
	request.Gateway, request.KeyVersion = g.key.Gateway, g.key.Version
	signature := g.signer.Sign(request.Signed(g.client.log))
	request.Signature = signature[:]
	return request
}

func (c *Client) lookUp(ctx context.Context, call uint64, request func(context.Context, Transport) (api.Record, uint64, error)) (api.Record, error) {
	record, epoch, err := read(ctx, c, call, request)
	record.Epoch = epoch
	return record, err
}

// read returns an answer and its epoch. Unless call is zero, it is a writer's, and only answers in that epoch count.
func read[T any](ctx context.Context, c *Client, call uint64, request func(context.Context, Transport) (answer T, epoch uint64, err error)) (believed T, in uint64, err error) {
	if call != 0 {
		_, err = c.identity(ctx, call)
	} else if c.awaitProbes(ctx); c.lastMet() == 0 {
		err = c.data.ask(ctx, func(ctx context.Context, t Transport) error {
			_, err := c.meet(ctx, t)
			return err
		})
	}
	if err != nil {
		return believed, 0, err
	}
	err = c.data.ask(ctx, func(ctx context.Context, t Transport) error {
		before := cmp.Or(call, c.lastMet())
		answer, epoch, err := request(ctx, t)
		if isStranger(asStranger(err)) || epoch == 0 && err != nil && !permanent(err) { // it speaks of no epoch of ours
			return err
		}
		epoch, epochErr := c.answeredIn(ctx, t, before, epoch)
		if call != 0 { // "not found" from another epoch is no more to be believed than a record
			epochErr = cmp.Or(c.checkEpoch(call, epoch), epochErr)
		}
		if in, err = epoch, cmp.Or(epochErr, err); err == nil {
			believed = answer
		}
		return err
	})
	return believed, in, err
}

// positionAfter checks that a page starts where one is due, unless that is zero, and
// returns where the next is due. Only a filter may skip positions.
func positionAfter(page *api.Page, due uint64, filter api.Filter) (uint64, error) {
	for i := range page.Records {
		position := page.Records[i].Position
		if position < due || position > due && due != 0 && filter.IsZero() {
			return 0, fmt.Errorf("%w: position %d came where %d was due", ErrGap, position, due)
		}
		due = position + 1
	}
	if filter.IsZero() {
		return due, nil
	}
	return max(due, page.Next), nil
}

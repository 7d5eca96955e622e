package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/weirlog/weir/api"
)

// Query picks a stretch of the log.
type Query struct {
	// From is the first position wanted. Zero means the oldest still held.
	From uint64
	// Epoch is the one in which the positions before From were read, as a page or a record
	// gives it. In any later one the read fails with an *EpochError, whatever the client has
	// accepted. Zero leaves it to Config.Epoch and AcceptEpoch, which can speak for only one reader.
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
// To go on, give the page's Next and Epoch in the next query.
func (c *Client) Read(ctx context.Context, query Query) (api.Page, error) {
	if err := query.Filter.Check(); err != nil {
		return api.Page{}, err
	}
	r := c.beginReading(query.Epoch)
	leave := c.takeBookmark(&r, query.From, query.Filter)
	page, epoch, err := read(ctx, c, &r, query.From, func(ctx context.Context, t Transport) (page api.Page, epoch uint64, err error) {
		if page, epoch, err = t.Read(ctx, query); err == nil {
			_, err = positionAfter(&page, query.From, query.Filter)
		}
		return page, epoch, err
	})
	setEpoch(&page, epoch)
	leave(page.Next, err)
	return page, err
}

func setEpoch(page *api.Page, epoch uint64) {
	page.Epoch = epoch
	for i := range page.Records {
		page.Records[i].Epoch = epoch
	}
}

// Lookup finds a write by its ID. If that has not committed, the error is an
// *api.Error with the reason api.NotFound; an attempt in flight may yet commit, so
// only writing it again gives a final answer. A name that no gateway has gives
// api.UnknownGateway. api.TooOld says that the write may have committed and been forgotten.
func (c *Client) Lookup(ctx context.Context, gateway string, id api.ID) (api.Record, error) {
	return c.lookUp(ctx, func(ctx context.Context, t Transport) (api.Record, uint64, error) { return t.Lookup(ctx, gateway, id) })
}

// Lookup is Client.Lookup for the gateway's own writes, and needs no token. The key
// must not be retired, and finds what the gateway's earlier keys wrote as well.
func (g *Gateway) Lookup(ctx context.Context, id api.ID) (api.Record, error) {
	return g.lookUp(ctx, api.OwnLookup{ID: id})
}

func (g *Gateway) lookUp(ctx context.Context, request api.OwnLookup) (api.Record, error) {
	return g.client.lookUp(ctx, func(ctx context.Context, t Transport) (api.Record, uint64, error) {
		return t.LookupOwn(ctx, g.signed(request))
	})
}

// signed is for a client that knows its log.
func (g *Gateway) signed(request api.OwnLookup) api.OwnLookup {
	request.Gateway, request.KeyVersion = g.key.Gateway, g.key.Version
	signature := g.signer.Sign(request.Signed(g.client.logID()))
	request.Signature = signature[:]
	return request
}

func (c *Client) lookUp(ctx context.Context, request func(context.Context, Transport) (api.Record, uint64, error)) (api.Record, error) {
	record, epoch, err := read(ctx, c, &reading{epoch: c.Epoch(), told: &c.toldOthers}, 0, request)
	record.Epoch = epoch
	return record, err
}

// read returns an answer and its epoch, which are both zero with any error.
func read[T any](ctx context.Context, c *Client, r *reading, from uint64, request func(context.Context, Transport) (answer T, epoch uint64, err error)) (believed T, in uint64, err error) {
	info, err := c.identity(ctx, r.epoch)
	if err != nil {
		return believed, 0, c.tell(r.told, err)
	}
	r.epoch = cmp.Or(r.epoch, info.Epoch)
	err = c.data.ask(ctx, func(ctx context.Context, t Transport) error {
		if from > 1 && c.learned().Epoch < r.epoch { // the client has yet to hear what the recovery kept
			if err := c.identify(ctx, t, r.epoch); err != nil {
				return err
			}
		}
		if err := c.checkStart(*r, from); err != nil {
			return err
		}
		before := c.newestEpoch()
		answer, epoch, err := request(ctx, t)
		if isStranger(asStranger(err)) || epoch == 0 && err != nil && !permanent(err) { // it speaks of no epoch of ours
			return err
		}
		epoch, doubt := c.answeredIn(ctx, t, before, epoch)
		// "Not found" from another epoch is no more to be believed than a record.
		if err = cmp.Or(c.checkEpoch(r.epoch, epoch), doubt, err); err == nil {
			believed, in = answer, r.epoch
		}
		return err
	})
	return believed, in, c.tell(r.told, err)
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

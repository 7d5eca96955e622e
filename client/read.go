package client

import (
	"context"
	"fmt"

	"github.com/weirlog/weir/api"
)

// Query picks a stretch of the log.
type Query struct {
	// From is the first position wanted. Zero means the oldest still held.
	From uint64
	// Limit is the most records wanted. Zero leaves it to the validator.
	Limit int
	// MinPosition, if set, lets any validator that has applied that position
	// answer alone. Otherwise the read sees every write acknowledged before it.
	MinPosition uint64
}

// Read returns one page of the log. It may be shorter than the limit even when
// more follows: the reader is at the end once Next is past Last.
//
// A reader that resumes from a stored position gives its epoch in the Config.
func (c *Client) Read(ctx context.Context, query Query) (page api.Page, err error) {
	err = c.read(ctx, query.From, func(ctx context.Context, t Transport) (epoch uint64, err error) {
		if page, epoch, err = t.Read(ctx, query); err != nil {
			return epoch, err
		}
		next := query.From
		for i := range page.Records {
			if err := advance(&next, page.Records[i].Position); err != nil {
				return epoch, err
			}
		}
		return epoch, nil
	})
	if err != nil {
		return api.Page{}, err
	}
	if n := len(page.Records); n > 0 {
		c.noteRead(page.Records[n-1].Position)
	} else if query.From == 0 && page.Next > 0 { // all is trimmed
		c.noteRead(page.Next - 1)
	}
	return page, nil
}

// Lookup finds a write by its ID. If that has not committed, the error is an
// *api.Error with the reason api.NotFound; an attempt in flight may yet commit, so
// only writing it again gives a final answer. A name that no gateway has gives
// api.UnknownGateway.
func (c *Client) Lookup(ctx context.Context, gateway string, id api.ID) (record api.Record, err error) {
	err = c.read(ctx, 0, func(ctx context.Context, t Transport) (epoch uint64, err error) {
		record, epoch, err = t.Lookup(ctx, gateway, id)
		return epoch, err
	})
	if err != nil {
		return api.Record{}, err
	}
	return record, nil
}

// Lookup is Client.Lookup for the gateway's own writes, and needs no token. The key
// must not be retired, and finds what the gateway's earlier keys wrote as well.
func (g *Gateway) Lookup(ctx context.Context, id api.ID) (record api.Record, err error) {
	err = g.client.read(ctx, 0, func(ctx context.Context, t Transport) (epoch uint64, err error) {
		signature := g.signer.Sign(api.AppendSignedLookup(nil, g.client.logID(), g.key.Gateway, id))
		record, epoch, err = t.LookupOwn(ctx, api.OwnLookup{Gateway: g.key.Gateway, ID: id, Signature: signature[:], KeyVersion: g.key.Version})
		return epoch, err
	})
	if err != nil {
		return api.Record{}, err
	}
	return record, nil
}

func (c *Client) read(ctx context.Context, from uint64, request func(context.Context, Transport) (epoch uint64, err error)) error {
	if _, err := c.Identity(ctx); err != nil {
		return err
	}
	if err := c.checkStart(from); err != nil {
		return err
	}
	return c.data.ask(ctx, func(ctx context.Context, t Transport) error {
		epoch, err := request(ctx, t)
		if isStranger(asStranger(err)) { // whose epoch is none of ours
			return err
		}
		// "Not found" from another epoch is no more to be believed than a record.
		if mismatch := c.checkEpoch(epoch); mismatch != nil {
			return mismatch
		}
		return err
	})
}

// advance moves next past a position, which must be next itself unless that is zero.
func advance(next *uint64, position uint64) error {
	if *next != 0 && position != *next {
		return fmt.Errorf("%w: position %d came where %d was due", ErrGap, position, *next)
	}
	*next = position + 1
	return nil
}

package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/weirlog/weir/api"
)

// ErrForged means that a record's signature is not its gateway's.
var ErrForged = errors.New("the signature does not match")

// Verify checks that a gateway's key has signed a record that this client has read. For a bundled one it reads the rest
// of the bundle, which needs Config.Token. A reader that has those records already saves that with api.VerifyBundle.
// The error wraps ErrForged if the check fails, and is another if it cannot be made.
func (c *Client) Verify(ctx context.Context, record api.Record, scheme api.Scheme, publicKey []byte) error {
	return c.verify(ctx, c.Read, record, scheme, publicKey)
}

type readFunc func(context.Context, Query) (api.Page, error)

func (c *Client) verify(ctx context.Context, read readFunc, record api.Record, scheme api.Scheme, publicKey []byte) error {
	switch {
	case len(publicKey) != api.KeyBytes:
		return fmt.Errorf("a public key has %d bytes, not %d", api.KeyBytes, len(publicKey))
	case !c.namesLog():
		return ErrNoLogID
	case record.Trimmed:
		return api.Errorf(api.Trimmed, "the record at position %d is trimmed, and has no signature", record.Position)
	}
	key, place := (*[api.KeyBytes]byte)(publicKey), record.Bundle
	forged := fmt.Errorf("position %d: %w", record.Position, ErrForged)
	if place.Count == 0 {
		if !api.Verify(scheme, key, record.AppendSigned(nil, c.log), record.Signature) {
			return forged
		}
		return nil
	} else if place.Index >= place.Count || record.Position <= uint64(place.Index) {
		return forged
	}
	records, err := readAll(ctx, read, Query{From: record.Position - uint64(place.Index), Epoch: record.Epoch, Limit: int(place.Count), MinPosition: record.Position})
	if err != nil {
		return err
	}
	if err := api.VerifyBundle(scheme, key, c.log, records); err != nil {
		return fmt.Errorf("%w: %w", forged, err)
	}
	if held := &records[place.Index]; held.Bundle != place || held.Gateway != record.Gateway || held.ID != record.ID || held.Void != record.Void ||
		held.KeyVersion != record.KeyVersion || !bytes.Equal(held.Payload, record.Payload) || !bytes.Equal(held.Signature, record.Signature) {
		return forged
	}
	return nil
}

// readAll reads pages until it has the query's Limit, or the log ends.
func readAll(ctx context.Context, read readFunc, query Query) (records []api.Record, err error) {
	for query.Limit > 0 {
		page, err := read(ctx, query)
		if err != nil || len(page.Records) == 0 {
			return records, err
		}
		records = append(records, page.Records...)
		query.From, query.Limit = query.From+uint64(len(page.Records)), query.Limit-len(page.Records)
	}
	return records, nil
}

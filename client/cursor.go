package client

import (
	"cmp"
	"errors"

	"github.com/weirlog/weir/api"
)

func (q Query) check() error {
	if !q.Cursor.IsZero() && (q.From != 0 || q.Epoch != 0) {
		return api.ErrTwoStarts
	}
	if err := q.Filter.Check(); err != nil {
		return err
	}
	return nil
}

// next is the first position wanted, or zero for the oldest.
func (q Query) next() uint64 {
	if q.Cursor.IsZero() {
		return q.From
	}
	return q.Cursor.Position + 1
}

// epoch is that of the query's positions, or zero if it names none.
func (q Query) epoch() uint64 {
	if q.next() <= 1 && q.MinPosition == 0 {
		return 0
	}
	return cmp.Or(q.Cursor.Epoch, q.Epoch, api.FirstEpoch)
}

func (q Query) isBare() bool { return q.Cursor.IsZero() && api.IsBare(q.From, q.MinPosition, q.Epoch) }

// plain says the same without a cursor where it can, and names even the first epoch.
func (q Query) plain(log api.LogID) Query {
	if q.Cursor.Term == 0 && q.Cursor.Tag == 0 && q.Cursor.Stretch == 0 && q.Cursor.Log == log || q.Cursor.IsZero() {
		q.Cursor, q.From, q.Epoch = api.Cursor{}, q.next(), q.epoch()
	}
	return q
}

// stamp gives each record of a page its cursor. The page answers a query, in an epoch.
func (c *Client) stamp(page *api.Page, query Query, epoch uint64) error {
	if page.Cursor.IsZero() { // then nothing has been checked
		if query.Filter.HasRange() || query.Filter.Shard.Of != 0 {
			return api.Errorf(api.UpgradeNeeded, "the page has no cursor, so the validator is too old to read by time or by shard")
		}
		if known := query.epoch(); known != 0 && known != epoch {
			return &EpochError{Known: known, Now: epoch}
		}
		page.Cursor = api.Cursor{Log: c.log, Epoch: epoch, Position: page.Next - 1}
	}
	if page.Cursor.Log != c.log {
		return strangerError{"the validator holds log " + page.Cursor.Log.String()}
	}
	if page.Epoch = page.Cursor.Epoch; query.isBare() && page.Epoch != api.FirstEpoch { // the validator was told that it meant the first
		return api.ErrBare(page.Epoch)
	}
	for i := range page.Records {
		record := &page.Records[i]
		record.Cursor, record.Epoch = page.Cursor.At(record.Position), page.Epoch
	}
	return nil
}

// asEpochError converts a validator's api.WrongEpoch for a query, and passes any other error on.
func asEpochError(err error, query Query, stated uint64) error {
	if answer, ok := errors.AsType[*api.Error](err); ok && answer.Reason == api.WrongEpoch {
		return &EpochError{Known: query.epoch(), Now: cmp.Or(answer.Cursor.Epoch, stated), Resume: answer.Cursor}
	}
	return err
}

package outbox

import (
	"context"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// A transfer gets its ID when it is accepted. If another writer of the same name goes on
// committing while it waits, the log may come to forget IDs that are later than that one.

// logID is the ID under which a row is sent.
func (r *row) logID() api.ID {
	if r.renewed {
		return client.RenewedID(r.ID)
	}
	return r.ID
}

// transfer is the row as callers see it.
func (r *row) transfer() Transfer {
	shown := r.Transfer
	shown.ID = r.logID()
	return shown
}

// rowID undoes logID.
func rowID(id api.ID) api.ID {
	if id.Version() == 4 {
		id[6] = id[6]&0x0f | 0x70
	}
	return id
}

// findRenewals is for a store that has lost changes. The log would take a transfer's first ID
// beside its renewed one, so it is asked for that, which it never forgets.
func (s *sender) findRenewals(ctx context.Context) error {
	if !s.store.summary().Lineage.LacksRenewals {
		return nil
	}
	for _, state := range []State{Waiting, Lost} {
		if err := s.revise(ctx, func(t *tx, after api.ID) []row { return t.inState(state, after, stepRows) }, s.withRenewals); err != nil {
			return err
		}
	}
	return s.store.do(func(t *tx) { t.Lineage.LacksRenewals = false })
}

func (s *sender) withRenewals(ctx context.Context, old []row) ([]row, error) {
	next := slices.Clone(old)
	return next, askEach(ctx, len(next), func(ctx context.Context, i int) error {
		_, err := s.gateway.Lookup(ctx, client.RenewedID(next[i].ID))
		if next[i].renewed = next[i].renewed || err == nil; client.HasReason(err, api.NotFound) {
			return nil
		}
		return err
	})
}

// findRenewalsInDoubt is for the rows of earlier starts that have left. If this folder is a copy, its original may
// have renewed them since. That matters once the log bars their first IDs, or a recovery may have ended that.
func (s *sender) findRenewalsInDoubt(ctx context.Context) error {
	return s.revise(ctx, func(t *tx, after api.ID) []row {
		return t.search(after, stepRows, func(b *book) bool { return b.Waiting+b.Lost > 0 && !later(b.First, s.lastAtStart) }, func(r record) bool {
			return (r.state() == Waiting || r.state() == Lost) && !later(r.id(), s.lastAtStart) && !t.decode(r).exposure.uncommitted()
		})
	}, s.withRenewals)
}

// rowsWithTwoIDs returns those that a recovery may send again, and that have left under both their IDs.
func (t *tx) rowsWithTwoIDs(after api.ID) []row {
	return t.search(after, stepRows, func(b *book) bool { return b.Waiting+b.Lost > 0 },
		func(r record) bool { return r.firstLeft() && (r.state() == Waiting || r.state() == Lost) })
}

// withFirstIDs takes back a renewal if this log holds the first ID, or cannot tell. A newer backup may.
func (r *recovery) withFirstIDs(ctx context.Context, old []row) ([]row, error) {
	next := slices.Clone(old)
	return next, askEach(ctx, len(next), func(ctx context.Context, i int) error {
		_, err := r.gateway.Lookup(ctx, old[i].logID())
		if !client.HasReason(err, api.NotFound) {
			return err
		}
		_, err = r.gateway.Lookup(ctx, old[i].ID)
		if client.HasReason(err, api.NotFound) {
			return nil
		} else if err != nil && !client.HasReason(err, api.TooOld) {
			return err
		}
		next[i].renewed, next[i].firstLeft, next[i].exposure = false, false, sent
		if old[i].State == Lost {
			return r.lookUp(ctx, next[i], &next[i])
		}
		return nil
	})
}

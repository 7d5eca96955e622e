package outbox

import (
	"context"
	"slices"
	"time"

	"github.com/weirlog/weir/internal/base/pause"
)

// A name from before the upgrade from release 0.4.0 is turned down without a void
// if an old ID may have paid it, since release 0.5.0 takes any void for a cancellation.

// comparedOldPayments keeps a search short, since other voids wait behind it.
const comparedOldPayments = 64

// mayHaveOldIDs returns those of some rows for which a short search cannot rule out a payment under an old ID.
func (s *sender) mayHaveOldIDs(ctx context.Context, rows ...row) ([]row, error) {
	u := s.store.summary().Upgrade
	if rows = slices.DeleteFunc(rows, func(r row) bool { return r.key.inherited() || !u.bars(r.Name) }); len(rows) == 0 {
		return nil, nil
	}
	brief, giveUp := context.WithTimeout(ctx, askLogFor)
	defer giveUp()
	first, paid := slices.MinFunc(rows, func(a, b row) int { return a.Created.Compare(b.Created) }), map[digest]bool{}
	seen := 0
	visit := func(p oldPayment) (bool, error) {
		paid[p.digest], paid[digest{}] = true, true // a row with no digest may be any
		seen++
		return seen < comparedOldPayments && slices.ContainsFunc(rows, func(r row) bool { return !paid[r.digest] }), nil
	}
	all, err := s.eachOldPayment(brief, search{after: first.Created.Add(-time.Millisecond)}, visit)
	if all { // the old outboxes had stopped by then, so a new one may hold the name, and only a match spares its void
		_, err = s.eachOldPayment(brief, search{after: first.Created.Add(-clocksDiffer)}, visit)
	}
	if err != nil && brief.Err() == nil {
		return nil, err
	}
	return slices.DeleteFunc(rows, func(r row) bool { return all && !paid[r.digest] }), ctx.Err()
}

// spareVoids ends those of the rows that were given up and must get no void. It returns the others.
func (s *sender) spareVoids(ctx context.Context, voids []*takenRow) ([]*takenRow, error) {
	var givenUp []row
	for _, c := range voids {
		if c.row.wasTooOld && !c.row.wasCancelled {
			givenUp = append(givenUp, c.row)
		}
	}
	rows, err := s.mayHaveOldIDs(ctx, givenUp...)
	if err != nil || len(rows) == 0 {
		return voids, err
	}
	spared := map[rowKey]bool{}
	for _, r := range rows {
		spared[r.key] = true
	}
	defer pause.Wake(s.voidsChanged)
	err = s.revise(ctx, unsettled(func(r record) bool { return spared[r.key()] }), func(ctx context.Context, r row) (row, error) {
		r, err := s.findAgain(ctx, r)
		r.final = r.State == TooOld
		return r, err
	})
	return slices.DeleteFunc(voids, func(c *takenRow) bool { return spared[c.row.key] }), err
}

package outbox

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// A name from before the upgrade from release 0.4.0 is turned down without a void
// if an old ID may have paid it, since release 0.5.0 takes any void for a cancellation.

const (
	// comparedOldPayments keeps a search short, since other voids wait behind it.
	comparedOldPayments = 64
	// From quickSearchLevel on, validators begin a search at the name's time, and so near any payment of it. A search
	// that runs out of time is then made again with twice as much. After so many doublings the void is sent.
	quickSearchLevel, searchDoublings = 5, 3
)

var errSearchIsSlow = errors.New("names from before the upgrade from release 0.4.0 have no final answer yet, since the log is slow to show whether they were paid; " +
	"at level 5 that takes about a minute")

// slowSearch is the state after a search has run out of time. Only sendVoids changes it.
type slowSearch struct {
	stands    atomic.Bool
	againAt   time.Time
	doublings int
}

// needsSearch reports whether a row's void waits for one.
func (f *facts) needsSearch(r record) bool {
	return !r.key().inherited() && r.has(wasTooOldBit) && !r.has(wasCancelledBit) && f.Upgrade.bars(Name{Created: r.key().created()})
}

// mayHaveOldIDs returns those of some rows that an old ID has paid, or may have among many. With timedOut, it cannot tell of the others.
func (s *sender) mayHaveOldIDs(ctx context.Context, rows []row) (_ []row, timedOut bool, _ error) {
	brief, giveUp := context.WithTimeout(ctx, askLogFor<<s.slowSearch.doublings)
	defer giveUp()
	first, paid := slices.MinFunc(rows, func(a, b row) int { return a.Created.Compare(b.Created) }), map[digest]bool{}
	seen, quick := 0, s.level.Load() >= quickSearchLevel
	visit := func(p oldPayment) (bool, error) {
		paid[p.digest], paid[digest{}] = true, true // a row with no digest may be any
		seen++
		return seen < comparedOldPayments && slices.ContainsFunc(rows, func(r row) bool { return !paid[r.digest] }), nil
	}
	all, err := s.eachOldPayment(brief, search{after: first.Created.Add(-time.Millisecond), passTrimmed: quick}, visit)
	if all { // the old outboxes had stopped by then, so a new one may hold the name, and only a match spares its void
		_, err = s.eachOldPayment(brief, search{after: first.Created.Add(-clocksDiffer)}, visit)
	}
	if err != nil && brief.Err() == nil && !client.HasReason(err, api.LookupsBusy) {
		return nil, false, err
	}
	// A new outbox that ran beside the old ones may hold any name, so then too only a match spares a void.
	timedOut, overlap := !all && err != nil, quick && !s.believesStopped()
	if overlap {
		delete(paid, digest{})
	}
	return slices.DeleteFunc(rows, func(r row) bool { return (all || timedOut || overlap) && !paid[r.digest] }), timedOut, ctx.Err()
}

// spareVoids ends those of the rows that were given up and must get no void. It returns those whose voids may leave.
func (s *sender) spareVoids(ctx context.Context, voids []*takenRow) ([]*takenRow, error) {
	var rows []row
	searched, spared := map[rowKey]bool{}, map[rowKey]bool{}
	held := s.store.summary()
	for _, c := range voids {
		if held.needsSearch(c.row.appendHead(nil)) {
			rows, searched[c.row.key] = append(rows, c.row), true
		}
	}
	if len(rows) == 0 {
		return voids, nil
	}
	rows, timedOut, err := s.mayHaveOldIDs(ctx, rows)
	if err != nil {
		return nil, err
	}
	for _, r := range rows {
		spared[r.key] = true
	}
	defer pause.Wake(s.voidsChanged)
	undecided := s.noteSearch(timedOut)
	if len(spared) > 0 {
		err = s.revise(ctx, unsettled(func(r record) bool { return spared[r.key()] }), func(ctx context.Context, r row) (row, error) {
			r, err := s.findAgain(ctx, r)
			r.final = r.State == TooOld
			return r, err
		})
	}
	return slices.DeleteFunc(voids, func(c *takenRow) bool { return spared[c.row.key] || undecided && searched[c.row.key] }), err
}

// noteSearch reports whether the search must be made again.
func (s *sender) noteSearch(timedOut bool) (again bool) {
	switch slow := &s.slowSearch; {
	case !timedOut:
		slow.doublings = 0
	case s.level.Load() < quickSearchLevel:
		slow.againAt, again = time.Now().Add(s.cfg.CheckEvery), true
	case slow.doublings < searchDoublings:
		slow.doublings, again = slow.doublings+1, true
	}
	s.slowSearch.stands.Store(again)
	return again
}

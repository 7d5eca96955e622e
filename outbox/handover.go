package outbox

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
)

// An outbox of release 0.4.0 may hold the same transfer as this one, under another ID. So unless Config.OldOutboxesStopped
// rules that out, the two kinds of ID take turns: only old ones are sent below voidLevel, and only derived ones from then on.

// oldPaymentsAtOnce is how many of other outboxes' payments are kept in memory, to compare the rows with.
const oldPaymentsAtOnce = 1 << 14

var errAwaitsUpgrade = errors.New("new transfers wait until the log reaches level 4, since an outbox of release 0.4.0 could pay them too; " +
	"if all of this gateway's old outboxes stopped before its first new one started, restart with --old-outboxes-stopped")

var errComparesBacklog = errors.New("the log has reached level 4, and transfers wait while it is searched for their payment by an outbox of release 0.4.0")

// takeOver settles which kind of ID may be sent. Nothing is being sent meanwhile.
func (s *sender) takeOver(ctx context.Context) error {
	if s.believesStopped() {
		return s.releaseWithheld(ctx)
	}
	view, err := s.confirm(ctx)
	info := view.Info
	if err != nil {
		return err
	}
	if info.Level >= voidLevel && !info.UpgradedAt.Equal(s.store.summary().Upgrade.TookOver) {
		if err := s.takeOverAt(ctx, info); err != nil {
			return err
		}
	}
	if waited := s.awaitsUpgrade.Swap(info.Level < voidLevel); !waited && info.Level < voidLevel {
		s.cfg.Log.Warn(errAwaitsUpgrade.Error())
	}
	s.gateway.SendAsOldOutbox(info.Level < voidLevel)
	s.noteLevel(info)
	return nil
}

// takeOverAt sees every old ID that will ever commit, since none follows the entry that raised the level, and lookups are linearizable.
// It stores TookOver last, so that a crash on the way only means doing this again.
func (s *sender) takeOverAt(ctx context.Context, info api.Info) error {
	held, upgradedAt := s.store.summary(), info.UpgradedAt.Time
	if held.Upgrade.Since.Before(upgradedAt) || held.Upgrade.CheckedAt > 0 {
		if err := s.dropOldPayments(ctx, upgradedAt); err != nil {
			return err
		}
	}
	if err := s.withholdOldIDs(ctx); err != nil {
		return err
	}
	return s.store.do(func(t *tx) { t.Upgrade.TookOver, t.Upgrade.Unscreened = upgradedAt.UTC(), 0 })
}

// dropOldPayments gives up whatever another outbox may have paid under an old ID since this folder's first start.
// The log has only the payloads to tell by, and two transfers may have the same one, so none is called Committed.
func (s *sender) dropOldPayments(ctx context.Context, upgradedAt time.Time) error {
	early := func(r record) bool {
		return !r.key().inherited() && (!r.key().created().After(upgradedAt) || !r.acceptedAt().After(upgradedAt))
	}
	paid, found, atRisk := map[digest]bool{}, 0, true
	drop := func(unknown bool) error {
		defer clear(paid)
		if err := s.store.do(func(t *tx) { t.Upgrade.barEarliest(upgradedAt) }); err != nil {
			return err
		}
		err := s.giveUp(ctx, func(r record) bool { return early(r) && (unknown || paid[r.digest()] || r.digest() == digest{}) })
		if err != nil {
			return err
		}
		return s.store.do(func(t *tx) { atRisk = len(payable(early)(t, rowKey{})) > 0 })
	}
	visit := func(p oldPayment) (more bool, err error) {
		if paid[p.digest], found = true, found+1; found%oldPaymentsAtOnce == 1 {
			err = drop(false)
		}
		return err == nil && atRisk, err
	}
	searching, end := s.whileNeeded(ctx, early, upgradedAt)
	defer end()
	u := s.store.summary().Upgrade
	all, err := s.eachOldPayment(searching, search{after: u.Since.Add(-clocksDiffer), until: u.CheckedAt}, visit)
	if all && u.CheckedAt > 0 { // no outbox's clock can hide from a search by position
		all, err = s.eachOldPayment(searching, search{from: u.CheckedAt}, visit)
	}
	if searching.Err() != nil {
		all, err = false, ctx.Err()
	}
	if err != nil || all && found == 0 {
		return err
	}
	return drop(!all)
}

// whileNeeded cuts a long search short, unless some of the rows that it is for are here already. The bar answers for the rest.
func (s *sender) whileNeeded(ctx context.Context, early func(record) bool, bar time.Time) (_ context.Context, end func()) {
	searching, giveUp := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		if !pause.For(searching, askLogFor) {
			return
		}
		var needed bool
		err := s.store.do(func(t *tx) {
			if needed = len(payable(early)(t, rowKey{})) > 0; !needed {
				t.Upgrade.barEarliest(bar)
			}
		})
		if err == nil && !needed {
			giveUp()
		} else {
			s.comparesBacklog.Store(true)
		}
	})
	return searching, func() {
		giveUp()
		watching.Wait()
		s.comparesBacklog.Store(false)
	}
}

func sendsOldID(r record) bool {
	return r.key().inherited() && r.state() != TooOld && !r.has(promisedBit|unnamedBit)
}

// withholdOldIDs is for the rows that release 0.4.0 took in time, and that missed their turn.
func (s *sender) withholdOldIDs(ctx context.Context) error {
	err := s.store.repeat(func(t *tx) (more bool) {
		rows := unsettled(sendsOldID)(t, t.Upgrade.Withheld)
		if len(rows) > 0 {
			t.Upgrade.Withheld = rows[len(rows)-1].key
		}
		return len(rows) > 0
	})
	if err != nil || s.store.summary().Upgrade.Withheld == (rowKey{}) {
		return err
	}
	return s.holdUnnamed(ctx, sendsOldID)
}

// releaseWithheld undoes withholdOldIDs for the rows that have not been given a derived ID since.
func (s *sender) releaseWithheld(ctx context.Context) error {
	u := s.store.summary().Upgrade
	if u.Withheld == (rowKey{}) {
		return nil
	}
	withheld := func(r record) bool { return r.has(unnamedBit) && u.withheld(r.key()) }
	err := s.revise(ctx, unsettled(withheld), func(_ context.Context, r row) (row, error) {
		if r.unnamed = false; r.State == Lost && r.payloadBytes > 0 {
			r = r.in(Waiting)
		}
		return r, nil
	})
	if err != nil {
		return err
	}
	return s.store.do(func(t *tx) { t.Upgrade.Withheld = rowKey{} })
}

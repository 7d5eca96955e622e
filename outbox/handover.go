package outbox

import (
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// An outbox of release 0.4.0 may hold the same transfer as this one, under another ID. So unless Config.OldOutboxesStopped
// rules that out, the two kinds of ID take turns: only old ones are sent below voidLevel, and only derived ones from then on.

// maxOldPayments bounds the search for what other outboxes have paid, at two questions each.
const maxOldPayments = 1 << 14

var errAwaitsUpgrade = errors.New("new transfers wait until the log reaches level 4, since an outbox of release 0.4.0 could pay them too; " +
	"if all of this gateway's old outboxes stopped before its first new one started, restart with --old-outboxes-stopped")

// takeOver settles which kind of ID may be sent. Nothing is being sent meanwhile.
func (s *sender) takeOver(ctx context.Context) error {
	if s.cfg.OldOutboxesStopped {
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
		if err := s.dropOldPayments(ctx, info); err != nil {
			return err
		}
	}
	if err := s.withholdOldIDs(ctx); err != nil {
		return err
	}
	return s.store.do(func(t *tx) { t.Upgrade.TookOver = upgradedAt.UTC() })
}

// dropOldPayments makes TooOld whatever another outbox may have paid under an old ID since this folder's first start.
// The log has only the payloads to tell by, and two transfers may have the same one, so none is called Committed.
func (s *sender) dropOldPayments(ctx context.Context, info api.Info) error {
	paid, complete, err := s.oldPayments(ctx, info.Level)
	if err != nil || complete && len(paid) == 0 {
		return err
	}
	if err := s.store.do(func(t *tx) { t.Upgrade.barEarliest(info.UpgradedAt.Time) }); err != nil {
		return err
	}
	mayBePaid := func(stored record) bool {
		if key := stored.key(); key.inherited() || key.created().After(info.UpgradedAt.Time) && stored.acceptedAt().After(info.UpgradedAt.Time) {
			return false
		}
		given := stored.row().digest
		return !complete || paid[given] || given == digest{}
	}
	return s.revise(ctx, unsettled(mayBePaid), s.findOrGiveUp)
}

// oldPayments returns the digests of what other outboxes have paid under old IDs, and whether those are all.
func (s *sender) oldPayments(ctx context.Context, level uint32) (paid map[digest]bool, complete bool, err error) {
	u, paid := s.store.summary().Upgrade, map[digest]bool{}
	byTime, seen := search{after: u.Since.Add(-clocksDiffer), level: level}, map[api.ID]bool{}
	if err := s.store.do(func(t *tx) { byTime.own = t.latestSpans() }); err != nil {
		return nil, false, err
	}
	byTime.excuse = func(id api.ID) (bool, error) {
		if seen[id] {
			return true, nil
		}
		record, err := s.gateway.Lookup(ctx, id)
		if client.HasReason(err, api.TooOld) {
			return false, nil
		}
		seen[id], paid[digestOf(record.Payload)] = true, true
		return !record.Trimmed && len(seen) < maxOldPayments, err
	}
	unknown, err := s.findStranger(ctx, byTime)
	if byPosition := byTime; err == nil && !unknown && u.CheckedAt > 0 { // which no outbox's clock can hide from
		byPosition.after, byPosition.from = time.Time{}, u.CheckedAt
		unknown, err = s.findStranger(ctx, byPosition)
	}
	return paid, !unknown, err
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

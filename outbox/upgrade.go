package outbox

import (
	"context"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Before release 0.5.0 an outbox gave each transfer an ID of its own, so the log cannot recognize
// the repeat of one. Each folder therefore settles once how recent such a transfer can be.

const (
	// clocksDiffer is how far a caller's clock may have been ahead of an earlier outbox's.
	clocksDiffer = time.Minute
)

// upgrade is what the store knows of the transfers that earlier releases have paid.
type upgrade struct {
	// Since is when this release first ran on the folder. handover.go deals with earlier outboxes that ran past it.
	Since time.Time `json:"since,omitzero"`
	// A name that was created at or before Barred, and has no row, may be one of theirs.
	Barred time.Time `json:"barred,omitzero"`
	// Checked means that Barred allows for what the log holds. Until then nothing is sent.
	Checked bool `json:"checked,omitempty"`
	// CheckedAt is the log's next position at that check, if it was below voidLevel.
	CheckedAt uint64 `json:"checked_at,omitempty"`
	// Unscreened is the first position that screenOldOutboxes has yet to search. It is zero if there is no need.
	Unscreened uint64 `json:"unscreened,omitempty"`
	// Skipped is what it has passed over.
	Skipped skipped `json:"skipped,omitzero"`
	// TookOver is the log's api.Info.UpgradedAt, once the rows allow for what was paid until then.
	TookOver time.Time `json:"took_over,omitzero"`
	// The unnamed rows through Withheld were accepted before the log's upgrade.
	Withheld rowKey `json:"withheld,omitzero"`
	// Place is store.place at Since, if an earlier release had used the folder.
	Place uint32 `json:"place,omitempty"`
}

func (u *upgrade) withheld(key rowKey) bool { return !later(key, u.Withheld) }

func (u *upgrade) bars(name Name) bool { return !name.Created.After(u.Barred) }

// knows reports whether bars has its last word on a name.
func (u *upgrade) knows(name Name) bool {
	return u.Checked || u.bars(name) || name.Created.After(u.Since)
}

// barThrough bars nothing past the folder's first start.
func (u *upgrade) barThrough(moment time.Time) { u.barEarliest(moment, u.Since) }

func (u *upgrade) barEarliest(moments ...time.Time) {
	if moment := earliest(moments...); moment.After(u.Barred) {
		u.Barred = moment.UTC()
	}
}

// forget is for a row that the store gives up. A caller whose clock was ahead may have dated it after Since.
func (u *upgrade) forget(key rowKey, now time.Time) {
	if key.inherited() {
		u.barEarliest(key.issued().Add(clocksDiffer), u.Since.Add(clocksDiffer), slices.MaxFunc([]time.Time{now, u.Since}, time.Time.Compare))
	}
}

// barForgotten is for the rows that an earlier release had given up.
func (t *tx) barForgotten() {
	u := &t.Upgrade
	if u.forget(t.Pruned.Through, u.Since); t.Outdated || t.store.notice.stands() {
		u.barThrough(u.Since)
	}
}

// undoFastClock takes a validator's time. A first start that both clocks put in the future was dated
// by a clock that has since been put right, and would bar every new transfer until that date.
func (s *sender) undoFastClock(logTime time.Time) error {
	now := slices.MaxFunc([]time.Time{logTime.UTC(), s.store.now()}, time.Time.Compare)
	if s.store.summary().Upgrade.Since.Sub(now) <= clocksDiffer {
		return nil
	}
	return s.store.do(func(t *tx) {
		if t.Upgrade.Since = now; t.Upgrade.Barred.After(now) {
			t.Upgrade.Barred = now
		}
	})
}

// slowBy is how far this machine's clock was behind the log's at this start, or zero if they nearly agreed.
func (s *sender) slowBy(ctx context.Context) (time.Duration, error) {
	if err := s.checkIn(ctx); err != nil {
		return 0, err
	}
	if told := s.logTime.Load(); told != nil { // an empty log of release 0.4.0 tells no time
		if lag := told.shown.Sub(s.started.shown) - told.at.Sub(s.started.at); lag > clocksDiffer {
			return lag, nil
		}
	}
	return 0, nil
}

// issued is when an inherited row was accepted.
func (k rowKey) issued() time.Time {
	moment, _ := api.IDTime(api.ID(k))
	return moment
}

// confirm is for whatever the store will keep, since a validator that is empty or behind gives too low a level.
func (s *sender) confirm(ctx context.Context) (client.View, error) {
	known, err := s.client.Identity(ctx)
	if err != nil || known.Level >= voidLevel { // which never changes within an epoch
		return client.View{Info: known}, err
	}
	return s.gateway.Confirm(ctx)
}

// checkUpgrade settles Barred, and holds back the transfers that were accepted before that was known.
func (s *sender) checkUpgrade(ctx context.Context) error {
	held := s.store.summary()
	if held.Upgrade.Checked {
		return nil
	}
	var lag time.Duration
	info, err := s.confirm(ctx)
	if err == nil && (info.Level < voidLevel || !info.UpgradedAt.IsZero()) {
		lag, err = s.slowBy(ctx)
	}
	if err != nil {
		return err
	}
	if lag > 0 {
		if err := s.store.do(func(t *tx) { t.Upgrade.Since, t.Lag = t.Upgrade.Since.Add(lag-t.Lag), lag; t.barForgotten() }); err != nil {
			return err
		}
	}
	held = s.store.summary()
	barred, checkedAt := info.UpgradedAt.Time, uint64(0)
	if info.Level < voidLevel { // the log cannot show what other old folders have accepted or cancelled
		barred, checkedAt = held.Upgrade.Since, info.Last+1
	}
	repeatsAfter, err := s.findRepeats(ctx, held)
	if err != nil {
		return err
	}
	if err := s.store.do(func(t *tx) { t.Upgrade.barThrough(barred) }); err != nil {
		return err
	}
	if barred = s.store.summary().Upgrade.Barred; held.Outdated || held.Lineage.LacksRenewals {
		if err := s.revise(ctx, unsettled(func(r record) bool { return r.key().inherited() && !r.has(renewedBit) }), s.chooseID); err != nil {
			return err
		}
	}
	if info.Level >= voidLevel {
		late := func(r record) bool {
			return r.key().inherited() && r.state() != TooOld && !r.has(unnamedBit) && r.acceptedAt().After(info.UpgradedAt.Add(-held.Lag))
		}
		if err := s.holdUnnamed(ctx, late); err != nil {
			return err
		}
	}
	mayBeRepeat := func(r record) bool {
		if r.key().inherited() {
			return held.Outdated && r.state() == TooOld || later(r.key(), repeatsAfter) && !r.has(promisedBit|unnamedBit)
		}
		return !r.key().created().After(barred)
	}
	if err := s.revise(ctx, unsettled(mayBeRepeat), s.findOrGiveUp); err != nil {
		return err
	}
	return s.store.do(func(t *tx) {
		if checkedAt > 0 && t.now.Sub(t.Upgrade.Since) < clocksAgree { // so the log before that needs no search
			t.Upgrade.Unscreened = checkedAt
		} else if checkedAt > 0 || t.Upgrade.Since.Before(info.UpgradedAt.Time) {
			t.Upgrade.Unscreened = 1
		}
		t.Upgrade.Checked, t.Upgrade.CheckedAt, t.oldFacts = true, checkedAt, oldFacts{}
	})
}

// findOrGiveUp gives a row up, unless the log holds its ID.
func (s *sender) findOrGiveUp(ctx context.Context, r row) (row, error) {
	v, err := s.lookUp(ctx, &r)
	if v.position == 0 || v.state == Cancelled && !r.key.inherited() { // a void says nothing of an old ID
		return r.givenUp(), err
	}
	return r.judged(v, s.store.now()), err
}

// unsettled is a source for revise, of some of the rows that the log is not known to hold.
func unsettled(pick func(record) bool) func(*tx, rowKey) []row {
	return func(t *tx, after rowKey) []row {
		return t.search(after, stepRows, func(c *chunk) bool { return c.Waiting+c.Cancelling+c.Lost+c.TooOld > 0 },
			func(r record) bool { return r.position() == 0 && r.state() != Cancelled && pick(r) })
	}
}

// chooseID gives an inherited row the other of its first and its renewed ID, if the log may hold that one instead.
func (s *sender) chooseID(ctx context.Context, r row) (row, error) {
	if v, err := s.lookUp(ctx, &r); err != nil || v.position != 0 {
		return r, err
	}
	other := r
	other.renewed = !r.renewed
	if v, err := s.lookUp(ctx, &other); err != nil || v.state == "" {
		return r, err
	}
	return other, nil
}

// findRepeats returns the key after which inherited rows may be repeats. They may if the earlier
// release took them in an old copy of its folder, before the log could show that it was one.
func (s *sender) findRepeats(ctx context.Context, held *summary) (after rowKey, err error) {
	l, none := held.Lineage, true
	if l.Unused {
		l.Tag = 0
	}
	if held.Inherits && l.Unchecked != (rowKey{}) {
		none, err = s.noStranger(ctx, search{after: l.Unchecked.issued(), tag: l.Tag, from: l.From})
	}
	if !none {
		return l.Unchecked, nil
	}
	return held.LastKey, err
}

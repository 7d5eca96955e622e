package outbox

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/weirlog/weir/api"
)

// Before release 0.5.0 an outbox gave each transfer an ID of its own, so the log cannot recognize the repeat of one.
// The log has taken no such ID since api.Info.UpgradedAt. Each folder therefore settles once which names may have been paid so.

const (
	// leastLevel is the log's first at which an outbox sends.
	leastLevel = 5
	// clocksDiffer is how far a caller's clock may have been ahead of an earlier outbox's.
	clocksDiffer = time.Minute
	// longestLead is how far ahead a wrong clock is taken to be at most. It covers any time zone.
	longestLead = 24 * time.Hour
)

var errAwaitsUpgrade = fmt.Errorf("transfers wait until the log reaches level %d; upgrade the validators", leastLevel)

// upgrade is what the store knows of the transfers that earlier releases have paid.
type upgrade struct {
	// Since is the folder's first start in version 3.
	Since time.Time `json:"since,omitzero"`
	// A name that was created at or before Barred, and has no row, may be one of theirs.
	Barred time.Time `json:"barred,omitzero"`
	// Checked means that Barred allows for what the log holds. Until then nothing is sent.
	Checked bool `json:"checked,omitempty"`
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
func (u *upgrade) knows(name Name) bool { return u.Checked || u.bars(name) }

func (u *upgrade) barEarliest(moments ...time.Time) {
	if moment := slices.MinFunc(moments, time.Time.Compare); moment.After(u.Barred) {
		u.Barred = moment.UTC()
	}
}

// lacksReferences is the problem of a folder that bars the present. It voids no such name, since the folder with the old rows can pay it.
func (u *upgrade) lacksReferences(now time.Time) error {
	if !u.Barred.After(now) || !u.Barred.Equal(u.TookOver.Add(longestLead)) {
		return nil
	}
	return api.Errorf(Unconfirmed, "this folder takes no new transfer until %s, since it lacks the references that release 0.4.0 paid before the log's upgrade, "+
		"and a fast clock may have dated some of those since; until then use the upgraded folder, or a copy of it", u.Barred.Format(time.RFC3339))
}

// unsure reports whether only the log may answer for a name that has no row.
func (s *sender) unsure(t *tx, name Name) bool {
	return t.Upgrade.bars(name) || t.Upgrade.lacksReferences(s.noSooner(t.now)) != nil
}

// noSooner corrects a slow clock by a validator's last word.
func (s *sender) noSooner(now time.Time) time.Time { return latest(now, s.heard().Time.Time) }

// forget is for a row that the store gives up. A caller whose clock was ahead may have dated it after Since.
func (u *upgrade) forget(key rowKey, now time.Time) {
	if key.inherited() {
		u.barEarliest(key.issued().Add(clocksDiffer), u.Since.Add(clocksDiffer), latest(now, u.Since))
	}
}

func latest(moments ...time.Time) time.Time { return slices.MaxFunc(moments, time.Time.Compare) }

// barForgotten is for the rows that an earlier release had given up.
func (t *tx) barForgotten() {
	u := &t.Upgrade
	if u.forget(t.Pruned.Through, u.Since); t.Outdated || t.store.notice.stands() {
		u.barEarliest(u.Since)
	}
}

// undoFastClock takes a validator's time. A first start that both clocks put in the future was dated
// by a clock that has since been put right, and would bar every new transfer until that date.
func (s *sender) undoFastClock(logTime time.Time) error {
	now := latest(logTime.UTC(), s.store.now())
	if s.store.summary().Upgrade.Since.Sub(now) <= clocksDiffer {
		return nil
	}
	return s.store.do(func(t *tx) {
		if t.Upgrade.Since = now; t.Upgrade.Barred.After(now) && t.Upgrade.lacksReferences(now) == nil {
			t.Upgrade.Barred = now
		}
	})
}

// slowBy is how far this machine's clock was behind the log's at this start, or zero if they nearly agreed.
func (s *sender) slowBy(ctx context.Context) (time.Duration, error) {
	if err := s.checkIn(ctx); err != nil {
		return 0, err
	}
	told := s.heard()
	if lag := told.Time.Sub(s.started.shown) - told.at.Sub(s.started.at); lag > clocksDiffer {
		return lag, nil
	}
	return 0, nil
}

// issued is when an inherited row was accepted.
func (k rowKey) issued() time.Time {
	moment, _ := api.IDTime(api.ID(k))
	return moment
}

// upgradedAt fails below leastLevel. It confirms a low level, since a validator that is empty or behind gives one too.
func (s *sender) upgradedAt(ctx context.Context) (time.Time, error) {
	known, err := s.client.Identity(ctx)
	if err != nil || known.Level >= leastLevel {
		return known.UpgradedAt.Time, err
	}
	view, err := s.gateway.Confirm(ctx)
	if err == nil && view.Level < leastLevel {
		err = errAwaitsUpgrade
	}
	return view.UpgradedAt.Time, err
}

// checkUpgrade settles Barred, and gives up the transfers that were accepted before that was known.
// It stores TookOver last, so that a crash on the way only means doing this again. Nothing is being sent meanwhile.
func (s *sender) checkUpgrade(ctx context.Context) error {
	upgradedAt, err := s.upgradedAt(ctx)
	held := s.store.summary()
	if err != nil || held.Upgrade.Checked && (upgradedAt.IsZero() || !held.Upgrade.TookOver.IsZero()) {
		return err
	}
	var lag time.Duration
	var barred time.Time
	var takesNone bool
	if !upgradedAt.IsZero() {
		if lag, err = s.slowBy(ctx); err != nil {
			return err
		}
		if now := s.noSooner(s.store.now()); upgradedAt.Sub(now) > clocksDiffer { // a leader's clock was fast then
			upgradedAt = now
		}
		if barred = upgradedAt; !held.Upgrade.Checked && held.Upgrade.Place == 0 { // only its reference shows that a name from a fast clock is a repeat
			barred = upgradedAt.Add(longestLead)
			takesNone = barred.After(s.noSooner(s.store.now()))
		}
	}
	if err := s.store.do(func(t *tx) { t.Upgrade.barEarliest(barred) }); err != nil {
		return err
	}
	if barred = s.store.summary().Upgrade.Barred; held.Outdated || held.Lineage.LacksRenewals {
		if err := s.revise(ctx, unsettled(func(r record) bool { return r.key().inherited() && !r.has(renewedBit) }), s.chooseID); err != nil {
			return err
		}
	}
	late := func(r record) bool {
		return r.key().inherited() && r.state() != TooOld && !r.has(unnamedBit) && r.acceptedAt().After(upgradedAt.Add(-lag))
	}
	if err := s.holdUnnamed(ctx, late); err != nil {
		return err
	}
	mayBeRepeat := func(r record) bool {
		if unchecked := held.Lineage.Unchecked; r.key().inherited() {
			return held.Outdated && r.state() == TooOld || unchecked != rowKey{} && later(r.key(), unchecked) && !r.has(promisedBit|unnamedBit)
		}
		// Rows are withheld only after this step, and those that have got their names since are no repeats.
		return (takesNone || !r.key().created().After(barred)) && r.state() != TooOld && !r.has(wasPaidBit) && held.Upgrade.Withheld == rowKey{}
	}
	if err := s.revise(ctx, unsettled(mayBeRepeat), s.findOrGiveUp); err != nil {
		return err
	}
	if err := s.withholdOldIDs(ctx); err != nil {
		return err
	}
	return s.store.do(func(t *tx) { t.Upgrade.Checked, t.Upgrade.TookOver, t.oldFacts = true, upgradedAt.UTC(), oldFacts{} })
}

// findOrGiveUp gives a row up, unless the log holds its ID.
func (s *sender) findOrGiveUp(ctx context.Context, r row) (event, error) {
	v, err := s.lookUp(ctx, &r)
	if v.position == 0 || v.state == Cancelled && !r.key.inherited() { // a void says nothing of an old ID
		return event{kind: onGivenUp}, err
	}
	return v.event(), err
}

// unsettled is a source for revise, of some of the rows that the log is not known to hold.
func unsettled(pick func(record) bool) func(*tx, rowKey) []row {
	return func(t *tx, after rowKey) []row {
		return t.search(after, stepRows, func(c *chunk) bool { return c.Waiting+c.Cancelling+c.Lost+c.TooOld > 0 },
			func(r record) bool { return r.position() == 0 && r.state() != Cancelled && pick(r) })
	}
}

// chooseID gives an inherited row the other of its first and its renewed ID, if the log may hold that one instead.
func (s *sender) chooseID(ctx context.Context, r row) (event, error) {
	if v, err := s.lookUp(ctx, &r); err != nil || v.position != 0 {
		return event{}, err
	}
	e := event{kind: onOtherID}
	if v, err := s.lookUp(ctx, new(r.after(&e))); err != nil || v.state == "" {
		return event{}, err
	}
	return e, nil
}

package outbox

import (
	"cmp"
	"context"
)

func (r record) unnamed() bool { return r.key().inherited() && r.has(unnamedBit) }

func sendsOldID(r record) bool {
	return r.key().inherited() && r.state() != TooOld && !r.has(promisedBit|unnamedBit)
}

// withholdOldIDs is for the rows that release 0.4.0 took before the log's upgrade, and did not send.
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

// holdUnnamed is for rows of an earlier release that were not sent before the log's upgrade. Any other outbox would pay
// their repeats under derived IDs, so their old IDs must stay unused. The derived ID needs the transfer's time,
// which that release did not store. So each is Lost until its caller gives that, unless its reference has a time.
func (s *sender) holdUnnamed(ctx context.Context, late func(record) bool) error {
	u := s.store.summary().Upgrade
	err := s.revise(ctx, unsettled(late), func(ctx context.Context, r row) (event, error) {
		v, err := s.lookUp(ctx, &r) // a fast clock may have dated one that was sent in time
		if v.state == "" || v.position == 0 && !u.withheld(r.key) {
			return event{kind: onWithheld}, err
		}
		return v.event(), err
	})
	if err != nil {
		return err
	}
	var after rowKey
	err = s.store.repeat(func(t *tx) (more bool) {
		rows := unsettled(record.unnamed)(t, after)
		for _, r := range rows {
			if name, err := r.complete(); err == nil {
				t.name(r, name)
			}
			after = r.key
		}
		return len(rows) > 0 && ctx.Err() == nil
	})
	return cmp.Or(err, ctx.Err())
}

// name gives an unnamed row its caller's time. It returns any other as it is.
func (t *tx) name(old row, name Name) row {
	if !old.unnamed {
		return old
	}
	return t.step(old, event{kind: onNamed, name: name, barred: t.Upgrade.bars(name) && !t.Upgrade.withheld(old.key)})
}

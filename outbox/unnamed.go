package outbox

import (
	"cmp"
	"context"
)

// holdUnnamed is for rows of an earlier release that were not sent before the log's upgrade. Any other outbox would pay
// their repeats under derived IDs, so their old IDs must stay unused. The derived ID needs the transfer's time,
// which that release did not store. So each is Lost until its caller gives that, unless its reference has a time.
func (s *sender) holdUnnamed(ctx context.Context, late func(record) bool) error {
	u := s.store.summary().Upgrade
	err := s.revise(ctx, unsettled(late), func(ctx context.Context, r row) (row, error) {
		v, err := s.lookUp(ctx, &r) // a fast clock may have dated one that was sent in time
		if r.unnamed = v.state == "" || v.position == 0 && !u.withheld(r.key); !r.unnamed {
			return r.judged(v, s.store.now()), err
		} else if r.State == Waiting {
			r = r.in(Lost)
		}
		return r, err
	})
	if err != nil {
		return err
	}
	var after rowKey
	err = s.store.repeat(func(t *tx) (more bool) {
		rows := unsettled(func(r record) bool { return r.has(unnamedBit) })(t, after)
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

// name puts a row with a derived ID in the place of an unnamed one. It returns any other as it is.
func (t *tx) name(old row, name Name) row {
	if !old.unnamed || old.State == Committed {
		return old
	}
	next := old.in(Cancelling)
	switch barred := t.Upgrade.bars(name) && !t.Upgrade.withheld(old.key); {
	case barred && old.State == Lost: // it may have been a repeat already when this folder took it
		next = old.in(TooOld)
		next.unnamed = false
		t.replace(old, next)
		return next
	case barred:
		return old
	case old.State == Lost && old.payloadBytes == 0:
		next = old
	case old.State == Lost:
		next = old.in(Waiting)
	}
	next.Name, next.key, next.AcceptedAt = name, t.nextKey(name.Created), t.now
	next.unnamed, next.renewed, next.firstLeft, next.promised = false, false, false, false
	t.replace(old, row{})
	t.replace(row{}, next)
	return next
}

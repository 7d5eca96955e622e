package outbox

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// A caller who hears too_old may pay under a new reference, while another outbox still holds the first. So that
// answer waits until the ID cannot commit: a void has taken it, or the leader has called a write of it too old.

// givenUp returns a row that must not be sent. It is TooOld once the log has answered its void.
func (r row) givenUp() row {
	if r.key.inherited() { // no other folder has that ID
		return r.in(TooOld)
	}
	r.wasTooOld = true
	return r.in(Cancelling)
}

// turnDown makes a name that has no row TooOld for good. If another outbox is quicker, it returns what that has paid.
func (o *Outbox) turnDown(name Name, payload []byte) (Transfer, error) {
	if !o.sender.takesVoids.Load() {
		return o.turnDownLater(name)
	}
	r := row{Transfer: Transfer{Name: name}}
	v, err := o.sendVoid(r)
	if endsEpoch(err) {
		pause.Wake(o.sender.newEpoch)
	}
	switch v.state {
	case Conflict:
		return o.askLog(name, payload)
	case TooOld:
	case Cancelled:
		if err := o.keepVoid(name, v); err != nil {
			return r.transfer(), err
		}
	default:
		return r.transfer(), api.Errorf(Unconfirmed, "reference %q is too old for this outbox to send, but another could until the log has taken its void: %v", name.Reference, err)
	}
	r.State = TooOld
	return r.transfer(), nil
}

// turnDownLater leaves the void to the sender, so that the caller's later transfers need not wait for the log's upgrade.
func (o *Outbox) turnDownLater(name Name) (Transfer, error) {
	defer pause.Wake(o.sender.newVoid)
	return o.ask(name, func(t *tx, old row) (row, error) {
		if old.State != "" {
			return old, nil
		}
		return o.addVoid(t, t.newRow(name, Waiting).givenUp())
	})
}

// addVoid stores a new row that has no payload.
func (o *Outbox) addVoid(t *tx, next row) (row, error) {
	if err := o.checkRoom(&t.summary, rowSize(len(next.Reference), 0)); err != nil {
		return row{}, err
	}
	t.replace(row{}, next)
	return next, nil
}

func (o *Outbox) sendVoid(r row) (verdict, error) {
	ctx, giveUp := context.WithTimeout(context.Background(), askLogFor)
	defer giveUp()
	if err := o.lookups.Acquire(ctx, 1); err != nil {
		return verdict{}, err
	}
	defer o.lookups.Release(1)
	void := takenRow{row: r, Entry: client.Entry{ID: r.logID(), Void: true}}
	err := o.sender.writeVoids(ctx, &void)
	return void.verdict(), err
}

// keepVoid stores a row for a void that has committed, so that it is sent again after a restore.
func (o *Outbox) keepVoid(name Name, v verdict) error {
	_, err := o.ask(name, func(t *tx, old row) (row, error) {
		if old.State != "" {
			return old, nil
		} else if v.epoch != t.Epoch || t.RecoverFrom != 0 {
			return old, api.Errorf(Unconfirmed, "the outbox has yet to follow the log into its epoch")
		}
		return o.addVoid(t, t.newRow(name, TooOld).with(v, t.now))
	})
	return err
}

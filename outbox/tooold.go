package outbox

import (
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// A caller who hears too_old may pay under a new reference, while another outbox still holds the first. So that
// answer waits until the ID cannot commit: a void has taken it, or the leader has called a write of it too old.

// beforeAnswer readies a row for a caller who may act on TooOld. It returns any other as it is.
func (o *Outbox) beforeAnswer(t *tx, old row) row {
	if old.State != TooOld {
		return old
	}
	next := t.step(old, event{kind: onTurnDown})
	if next.State == Cancelling {
		pause.Wake(o.sender.newVoid)
	}
	return next
}

// turnedDownRows is search for the rows that answer TooOld for good, and have no position.
func (t *tx) turnedDownRows(after rowKey) []row {
	return t.search(after, stepRows, func(c *chunk) bool { return c.TooOld+c.Cancelled > 0 }, func(r record) bool {
		return !r.key().inherited() && !r.state().Pending() && r.position() == 0 && !r.expired() && (r.has(turnedDownBit) || r.state() == TooOld && r.has(wasCancelledBit))
	})
}

// turnDown makes a name TooOld for good. If another outbox is quicker, it returns what that has paid.
// The row is stored before its void leaves, so that no void is forgotten whose answer is lost.
func (o *Outbox) turnDown(name Name, given content) (Transfer, error) {
	// The caller's later transfers need not wait until the void can be sent.
	later := o.sender.health.awaitsUpgrade() || o.store.summary().HoldsVoids
	transfer, err := unconfirmedIfOther(o.ask(name, func(t *tx, old row) (row, error) {
		if old.State != none && given.bytes == nil {
			return o.beforeAnswer(t, old), nil
		} else if old.State != none { // it may have come while the log was asked
			return o.answerFor(t, old, given.digest)
		}
		// If the void loses, the winner must be compared with the digest.
		return o.admit(t, old, event{kind: onTurnDown, name: name, unaccepted: !later, digest: given.digest})
	}))
	if pause.Wake(o.sender.newVoid); err != nil || later || transfer.State != Cancelling {
		return transfer, err
	}
	ctx, giveUp := context.WithTimeout(context.Background(), askLogFor)
	defer giveUp()
	if transfer, err = o.Wait(ctx, name); err == nil && transfer.State != TooOld && !transfer.State.Pending() {
		transfer, err = o.askLog(name, given)
	}
	if err == nil && transfer.State.Pending() || client.HasReason(err, api.NotFound) { // as when a restore has just undone the winner
		err = api.Errorf(Unconfirmed, "reference %q is too old for this outbox to send, but another could until the log has taken its void", name.Reference)
	}
	return transfer, err
}

package outbox

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// Cancel makes sure that a transfer never commits. If it has been sent, and so is in the log or may yet
// be, the error is AlreadySent. If only the log can tell, and has not answered, the error is Unconfirmed:
// the transfer is held back, and a later call gets the verdict. An api.NotFound is final too:
// the reference is barred, since its Put may still be on the way.
func (o *Outbox) Cancel(reference string) (Transfer, error) {
	<-o.sender.firstAsking.Done() // the log may show that the folder is an old copy
	if err := o.barIfUnknown(reference); err != nil {
		return Transfer{}, err
	}
	settled, forget := o.watchers.watch(reference)
	defer forget()
	transfer, needsPause, err := o.tryCancel(reference)
	if needsPause {
		resume := o.sender.pause()
		transfer, _, err = o.tryCancel(reference)
		resume()
	}
	if client.HasReason(err, Unconfirmed) && !o.sender.health.isHeldBack() {
		select {
		case <-settled:
			transfer, _, err = o.tryCancel(reference)
		case <-time.After(awaitAnswers):
		case <-o.Done():
		}
	}
	return transfer, err
}

// tryCancel asks for a pause of the sender if that holds the transfer. Only
// the sender knows whether one that it holds has left, or is still waiting for its turn.
func (o *Outbox) tryCancel(reference string) (Transfer, bool, error) {
	needsPause := false
	transfer, err := o.askOf(reference, func(t *tx, r row) (row, error) {
		unchecked := t.unsure() != nil && !later(r.ID, o.sender.lastAtStart)
		switch left := t.mayHaveLeft(&r); {
		case r.State == Cancelled:
			return r, nil
		case left != unsent:
			if needsPause = left == claimed; r.exposure.uncommitted() && t.unvouched(&r) {
				t.settleWithdrawal(r) // so that it gets no new ID, even if the notice is deleted
				r, _ = t.find(reference)
			}
			return r, api.Errorf(AlreadySent, "reference %q has been sent and is now %s, so it cannot be cancelled", reference, r.State)
		case r.withdrawn:
		case unchecked:
			t.withdraw(r)
		default:
			return t.cancel(r), nil
		}
		return r, api.Errorf(Unconfirmed, "reference %q is held back until the log has shown whether it has committed; ask again", reference)
	})
	if client.HasReason(err, Stopped) { // the step may still be running
		return transfer, false, err
	}
	return transfer, needsPause, err
}

func (o *Outbox) barIfUnknown(reference string) error {
	if err := checkReference(reference); err != nil {
		return err
	}
	_, err := o.ask(func(t *tx) (row, error) {
		if _, found := t.find(reference); found {
			return row{}, nil
		}
		if err := t.unsure(); err != nil {
			return row{}, err
		}
		bar := row{Transfer: Transfer{Reference: reference, State: Cancelled}}
		if err := o.admit(t, &bar); err != nil {
			return row{}, err
		}
		t.bar(bar)
		return row{}, nil
	})
	return err
}

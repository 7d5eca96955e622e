package outbox

import (
	"cmp"
	"context"
	"errors"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// putRows is the most transfers that one step of PutAll stores.
const putRows = 1024

// Item is the arguments of one Put.
type Item struct {
	Name
	Payload []byte `json:"payload"`
}

// checkedItem has what can be worked out before the store's turn.
type checkedItem struct {
	Item
	digest digest
	aged   bool
	// tooFine refuses it if neither the outbox nor the log holds its name.
	tooFine error
}

// Put returns once the transfer is on disk. Repeating it is harmless, here or at another outbox of the
// gateway, and returns the transfer's present state. Another time under a known reference is an api.Conflict.
// So is another payload once the log holds a different one, and until the log holds any it is Unconfirmed.
// A transfer that is too old to be sent safely is api.TooOld, unless the log holds it.
func (o *Outbox) Put(name Name, payload []byte) (Transfer, error) {
	answers, err := o.putSome(nil, []Item{{name, payload}})
	return answers[0], err
}

// PutAll is Put for each item in turn, but with one sync for thousands. It stops at the
// first error, so that no later transfer overtakes that one, and returns those before it.
func (o *Outbox) PutAll(items []Item) (taken []Transfer, err error) {
	for taken = make([]Transfer, 0, len(items)); len(taken) < len(items); {
		if taken, err = o.putSome(taken, items[len(taken):]); err != nil {
			return taken[:len(taken)-1], err
		}
	}
	return taken, nil
}

// putSome appends the answers for one or more of the first items. An error is the last one's.
func (o *Outbox) putSome(answers []Transfer, items []Item) ([]Transfer, error) {
	var refusal error
	checked, err := o.check(items)
	if len(checked) == 0 {
		return append(answers, Transfer{}), err
	}
	rows := make([]row, 0, len(checked))
	err = o.store.do(func(t *tx) {
		for i := 0; i < len(checked) && refusal == nil; i++ {
			r, err := t.rowOf(checked[i].Name)
			if err == nil {
				r, err = o.put(t, r, &checked[i])
			}
			if rows, refusal = append(rows, r), err; !r.State.Pending() && r.Refusal() != nil || t.reads >= groupReads {
				return
			}
		}
	})
	if err != nil {
		return append(answers, Transfer{}), err
	}
	pause.Wake(o.sender.newTransfer)
	for i := range rows {
		if answers = append(answers, rows[i].transfer()); rows[i].State == Cancelling {
			pause.Wake(o.sender.newVoid)
		}
	}
	last := len(answers) - 1
	if item := &checked[len(rows)-1]; errors.Is(refusal, errAskLog) {
		answers[last], refusal = o.answerFromLog(item, answers[last].State)
	} else if errors.Is(refusal, errInDoubt) {
		if err := o.clearDoubt(item.Name); err != nil {
			return append(answers[:last], Transfer{}), err
		}
		return o.putSome(answers[:last], items[len(rows)-1:len(rows)])
	}
	return answers, cmp.Or(refusal, answers[last].Refusal())
}

// answerFromLog answers for an item that was not stored. held is the state of the other payload under its name, if there is one.
func (o *Outbox) answerFromLog(item *checkedItem, held State) (Transfer, error) {
	transfer, err := o.askLog(item.Name, item.Payload)
	if held.Pending() && client.HasReason(err, api.NotFound) { // the other payload is probably about to commit
		ctx, giveUp := context.WithTimeout(context.Background(), askLogFor)
		defer giveUp()
		if other, failed := o.Wait(ctx, item.Name); failed == nil && !other.State.Pending() {
			transfer, err = o.askLog(item.Name, item.Payload)
		}
	}
	switch missing := client.HasReason(err, api.NotFound); {
	case held == "" && missing && item.tooFine != nil:
		err = item.tooFine
	case (held == "" || held == TooOld) && (missing || transfer.State == TooOld):
		transfer, err = o.turnDown(item.Name, item.Payload)
		if err == nil && transfer.State == TooOld {
			err = o.tooOld(item.Name, item.aged)
		}
	case missing: // another outbox may yet commit this payload, so a refusal could get it paid twice
		err = api.Errorf(Unconfirmed, "reference %q has another payload here, whose state is %s, and the log holds neither; "+
			"repeat the request, or cancel the transfer", item.Reference, held)
	}
	return transfer, err
}

// check returns as many of the first items as one step may take, and the error of the next if it is malformed.
func (o *Outbox) check(items []Item) ([]checkedItem, error) {
	checked := make([]checkedItem, 0, min(len(items), putRows))
	for bytes := 0; len(checked) < cap(checked) && bytes < groupBytes; {
		item := &items[len(checked)]
		name, err := item.complete()
		if err := cmp.Or(err, checkPayload(item.Payload)); err != nil {
			return checked, err
		}
		var tooFine error
		if name.Created.After(o.store.summary().FineUntil) {
			tooFine = item.checkPrecision()
		}
		checked = append(checked, checkedItem{Item{name, item.Payload}, digestOf(item.Payload), o.sender.surelyOlder(name.Created, o.cfg.MaxAge), tooFine})
		bytes += len(item.Payload)
	}
	return checked, nil
}

func (o *Outbox) put(t *tx, old row, item *checkedItem) (row, error) {
	name, payload, given, aged := item.Name, item.Payload, item.digest, item.aged
	if old.digest == given || old.State != Lost {
		old = t.name(old, name)
	}
	old = o.beforeAnswer(t, old)
	next := old.in(Waiting)
	switch {
	case old.State == "" && (aged || t.Upgrade.bars(name) || item.tooFine != nil),
		old.State == Committed && old.digest == digest{}: // which release 0.5.0 could leave
		return old, errAskLog
	case old.State == "", old.State == Lost && old.digest == digest{} && !old.key.inherited():
		next = t.newRow(name, Waiting)
	case old.digest != given && old.digest != digest{} && old.State != Cancelled:
		if won := old.State == Committed && !old.uncompared; !won && !old.key.inherited() { // another outbox may have sent this payload
			return old, errAskLog
		}
		return old, api.Errorf(api.Conflict, "reference %q already has another payload", name.Reference)
	case old.State == Cancelling && old.digest == digest{} && !old.key.inherited(): // if the void loses, the winner must be compared with this
		next = t.newRow(name, Cancelling)
		next.wasTooOld, next.wasCancelled, next.turnedDown = old.wasTooOld, old.wasCancelled, old.turnedDown
		if !later(old.key, t.ResendThrough) { // its void keeps its turn after a restore
			t.ResendThrough = next.key
		}
	case old.State == Cancelling && old.payloadBytes == 0 && !old.key.inherited():
		next = old
	case old.State != Lost && !old.uncompared:
		return old, nil
	}
	if err := o.checkRoom(&t.summary, rowSize(len(name.Reference), len(payload))); err != nil {
		return old, err
	}
	if next.digest = given; old.State != "" && old.key != next.key { // a row's digest cannot change
		t.replace(old, row{})
		old = row{}
	}
	t.keep(&next, payload)
	if t.replace(old, next); old.State != "" {
		o.sender.revive()
	}
	return next, nil
}

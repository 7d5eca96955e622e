package outbox

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
)

// putRows is the most transfers that one step of PutAll stores.
const putRows = 1024

// Item is a transfer as its caller gives it.
type Item struct {
	Name
	Payload []byte `json:"payload"`
	// Legs are further payloads, which commit with the first or not at all, as with client.Entry.
	Legs [][]byte `json:"legs,omitempty"`
}

// checkedItem has what can be worked out before the store's turn.
type checkedItem struct {
	Name
	content
	aged bool
	// unfit refuses it if neither the outbox nor the log holds its name.
	unfit error
	// spelling is the one that it has been checked against.
	spelling spelling
}

// Put returns once the transfer is on disk. Repeating it is harmless, here or at another outbox of the
// gateway, and returns the transfer's present state. Another time under a known reference is an api.Conflict.
// So is another payload once the log holds a different one, and until the log holds any it is Unconfirmed.
// A transfer that is too old to be sent safely is api.TooOld, unless the log holds it.
func (o *Outbox) Put(name Name, payload []byte) (Transfer, error) {
	return o.PutItem(Item{Name: name, Payload: payload})
}

// PutItem is Put for a transfer that may have further legs. While the log says that the gateway is
// not allowed bundles, a new one with legs is api.Unbundle, and should be put again once it is.
func (o *Outbox) PutItem(item Item) (Transfer, error) {
	answers, err := o.putSome(nil, []Item{item})
	return answers[0], err
}

// PutAll is PutItem for each item in turn, but with one sync for thousands. It stops at the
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
	transfer, err := o.askLog(item.Name, item.content)
	if held.Pending() && client.HasReason(err, api.NotFound) { // the other payload is probably about to commit
		ctx, giveUp := context.WithTimeout(context.Background(), askLogFor)
		defer giveUp()
		if other, failed := o.Wait(ctx, item.Name); failed == nil && !other.State.Pending() {
			transfer, err = o.askLog(item.Name, item.content)
		}
	}
	switch missing := client.HasReason(err, api.NotFound); {
	case held == "" && missing && item.unfit != nil:
		err = item.unfit
	case (held == "" || held == TooOld) && (missing || transfer.State == TooOld):
		transfer, err = o.turnDown(item.Name, item.content)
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
	checked, checkBundles := make([]checkedItem, 0, min(len(items), putRows)), sync.OnceValue(o.sender.checkBundles)
	for bytes := 0; len(checked) < cap(checked) && bytes < groupBytes; {
		item := &items[len(checked)]
		name, spelled, err := o.checkName(item.Name, true)
		if err := cmp.Or(err, checkPayload(item.Payload, item.Legs)); err != nil {
			return checked, err
		}
		var unfit error
		if name.Created.After(o.store.summary().FineUntil) {
			unfit = item.checkPrecision()
		}
		given, aged := contentOf(item.Payload, item.Legs), o.sender.aged(name.Created)
		if unfit == nil && len(item.Legs) > 0 && !aged {
			unfit = checkBundles()
		}
		checked = append(checked, checkedItem{name, given, aged, unfit, spelled})
		bytes += len(given.bytes)
	}
	return checked, nil
}

func (o *Outbox) put(t *tx, old row, item *checkedItem) (row, error) {
	name, payload, given, aged := item.Name, item.bytes, item.digest, item.aged
	if err := t.Spelling.recheck(item.spelling, &old, name); err != nil {
		return old, err
	}
	if old.digest == given || old.State != Lost {
		old = t.name(old, name)
	}
	old = o.beforeAnswer(t, old)
	switch {
	case old.State == "" && (aged || o.sender.unsure(t, name) || item.unfit != nil),
		old.State == Committed && old.digest == digest{}: // which release 0.5.0 could leave
		return old, errAskLog
	case old.digest != given && old.digest != digest{} && old.State != Cancelled:
		if won := old.State == Committed && !old.uncompared; !won && !old.key.inherited() { // another outbox may have sent this payload
			return old, errAskLog
		}
		return old, api.Errorf(api.Conflict, "reference %q already has another payload", name.Reference)
	}
	next, err := o.admit(t, old, event{kind: onPut, name: name, digest: given, payload: payload})
	if old.State == none || next == old {
		return next, err
	}
	if old.State == Cancelling && old.key != next.key && !later(old.key, t.ResendThrough) { // its void keeps its turn after a restore
		t.ResendThrough = next.key
	}
	o.sender.revive()
	return next, nil
}

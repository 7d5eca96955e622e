package outbox

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/endpoint"
)

const (
	// askLogFor is how long a caller waits for the log to answer about a transfer that the outbox does not know.
	askLogFor = 3 * time.Second
	// askLogEvery spaces those questions.
	askLogEvery = 250 * time.Millisecond
)

// errAskLog ends a step that has stored nothing, and leaves the answer to the log.
var errAskLog = errors.New("only the log can tell")

func (o *Outbox) tooOld(name Name, aged bool) error {
	if aged {
		return api.Errorf(api.TooOld, "reference %q was created over %s ago, so the log may have forgotten whether it was paid; it will not be sent", name.Reference, o.sender.maxAge())
	} else if !o.store.summary().Upgrade.bars(name) {
		return nil // and the transfer's own Refusal says why
	}
	return api.Errorf(api.TooOld, "reference %q was created before the upgrade to release 0.5.0, so an earlier outbox may have paid it under another ID; "+
		"it will not be sent; look for its payload in the log", name.Reference)
}

// Refusal is the error with which Put answers for a transfer that the outbox will never send, or else nil.
func (t Transfer) Refusal() error {
	switch t.State {
	case Cancelled:
		return api.Errorf(WasCancelled, "reference %q was cancelled; a new transfer needs a new reference", t.Reference)
	case Expired:
		return api.Errorf(api.Expired, "reference %q has missed its deadline, and will not be paid; a new transfer needs a new reference", t.Reference)
	case Conflict:
		return api.Errorf(api.Conflict, "reference %q has another payload in the log, at position %d", t.Reference, t.Position)
	case TooOld:
		return api.Errorf(api.TooOld, "reference %q is too old for the log to tell whether it has committed; "+
			"look in the log's backup for ID %s, or for its payload if it is from before release 0.5.0", t.Reference, t.ID)
	default:
		return nil
	}
}

// Cancel sends a void in the transfer's place, whether or not this outbox has seen the transfer. Whichever
// reaches the log first wins. It returns once the transfer is Cancelling on disk, and Wait tells the end.
// A transfer that has ended already is returned as it is, and so is a payment that waits again after a restore.
func (o *Outbox) Cancel(name Name) (Transfer, error) {
	name, checked, err := o.checkName(name, true)
	if err != nil {
		return Transfer{}, err
	}
	transfer, err := o.ask(name, func(t *tx, old row) (row, error) {
		if err := t.Spelling.recheck(checked, &old, name); err != nil {
			return old, err
		}
		old = o.beforeAnswer(t, t.name(old, name))
		if old.State == none && o.sender.unsure(t, name) {
			return old, errAskLog
		} else if old.State == Waiting || old.State == Lost {
			o.sender.cancellations.Add(1)
		}
		return o.admit(t, old, event{kind: onCancel, name: name})
	})
	if pause.Wake(o.sender.newVoid); !errors.Is(err, errAskLog) {
		return transfer, err
	}
	if transfer, err = o.askLog(name, content{}); transfer.State == TooOld {
		return o.turnDown(name, content{})
	}
	return transfer, err
}

// Get returns a transfer's present state. If the outbox does not know it, Get asks the log, and the error may
// be Unconfirmed or api.NotFound. The latter is not final, since another outbox may be about to send it.
// What the log holds is stored here before Get returns it, so the error may also be Full.
func (o *Outbox) Get(name Name) (Transfer, error) {
	return o.get(name, false)
}

// get is final if its caller may act on a refusal.
func (o *Outbox) get(name Name, final bool) (Transfer, error) {
	name, _, err := o.checkName(name, final)
	if err != nil {
		return Transfer{}, err
	}
	transfer, err := o.ask(name, func(t *tx, r row) (row, error) {
		if final {
			r = o.beforeAnswer(t, r)
		}
		return r, nil
	})
	if err == nil && transfer.State == "" {
		return o.askLog(name, content{})
	}
	return transfer, err
}

// Wait is Get, once the transfer is known and not pending. If ctx ends first, it returns what Get does then.
// Its TooOld is as final as that of Put, and so may call for a void. It speaks of the name, and Await of one payload.
func (o *Outbox) Wait(ctx context.Context, name Name) (Transfer, error) {
	return o.wait(ctx, name, func(name Name) (Transfer, error) { return o.get(name, true) })
}

// Watch is Wait for one who only looks. It never calls for a void, so its TooOld must not be acted on.
func (o *Outbox) Watch(ctx context.Context, name Name) (Transfer, error) {
	return o.wait(ctx, name, o.Get)
}

func (o *Outbox) wait(ctx context.Context, name Name, get func(Name) (Transfer, error)) (Transfer, error) {
	settled, forget := o.watchers.watch(name.Reference)
	defer forget()
	for {
		var again <-chan time.Time
		transfer, err := get(name)
		switch {
		case ctx.Err() != nil:
			return transfer, err
		case client.HasReason(err, api.NotFound), client.HasReason(err, Unconfirmed):
			again = time.After(askLogEvery)
		case err != nil || !transfer.State.Pending():
			return transfer, err
		}
		select {
		case <-settled:
		case <-again:
		case <-ctx.Done():
		case <-o.Done():
		}
	}
}

// ask runs a step on a name's row, which is zero if there is none. It answers with one transfer, or with a refusal.
func (o *Outbox) ask(name Name, run func(*tx, row) (row, error)) (Transfer, error) {
	var (
		r       row
		refusal error
	)
	err := o.store.do(func(t *tx) {
		if r, refusal = t.rowOf(name); refusal == nil {
			r, refusal = run(t, r)
		}
	})
	if err != nil {
		return Transfer{}, err
	}
	if errors.Is(refusal, errInDoubt) {
		if err := o.clearDoubt(name); err != nil {
			return Transfer{}, err
		}
		return o.ask(name, run)
	}
	return r.transfer(), refusal
}

// rowOf returns the zero row if the reference has none, and an error if it has another time or is in doubt.
func (t *tx) rowOf(name Name) (row, error) {
	r, _ := t.find(name.Reference)
	if t.RecoverFrom == 0 && t.doubts(&r, t.Epoch) {
		return r, errInDoubt
	} else if r.Created.IsZero() || r.Created.Equal(name.Created) {
		return r, nil
	}
	return r, api.FieldErrorf(api.Conflict, "created", "reference %q was created at %s; give that same time in every request",
		name.Reference, r.Created.Format(time.RFC3339Nano))
}

// askLog answers where no row can. It compares the payload too, if it is given one.
func (o *Outbox) askLog(name Name, given content) (Transfer, error) {
	ctx, giveUp := endpoint.WithPatience(context.Background(), askLogFor)
	defer giveUp()
	r, cause := row{Transfer: Transfer{Name: name}, digest: given.digest}, error(nil)
	for ; o.lookups.Acquire(ctx, 1) == nil; pause.For(ctx, askLogEvery) {
		record, err := o.sender.fetch(ctx, r.logID())
		v, err := o.sender.verdictOf(ctx, &r, &record, err, func() ([]byte, error) { return given.bytes, nil })
		o.lookups.Release(1)
		upgrade := o.store.summary().Upgrade
		lacks := upgrade.lacksReferences(o.sender.noSooner(o.store.now()))
		if err == nil && v.position != 0 && (!record.Void || upgrade.knows(name) && !upgrade.bars(name)) {
			err = o.adoptRecord(name, &record)
		}
		switch {
		case endsEpoch(err):
			pause.Wake(o.sender.newEpoch)
		case client.HasReason(err, Full), client.HasReason(err, Stopped):
			return r.transfer(), err
		case err != nil:
			cause = cmp.Or(cause, err)
		case v.state == Cancelled && !upgrade.knows(name):
		case v.state == "" && name.Created.After(upgrade.TookOver) && lacks != nil:
			return r.transfer(), lacks
		case v.state != "" || upgrade.bars(name):
			v.state, r.wasTooOld = cmp.Or(v.state, TooOld), upgrade.bars(name) // a void says nothing of an old ID
			r = r.with(v, o.store.now())
			return r.transfer(), nil
		case upgrade.knows(name):
			return r.transfer(), api.Errorf(api.NotFound, "neither this outbox nor the log has reference %q with that time", name.Reference)
		}
	}
	return r.transfer(), api.Errorf(Unconfirmed, "only the log can answer for reference %q, and it has not: %v", name.Reference, cmp.Or(cause, context.Cause(ctx)))
}

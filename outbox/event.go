package outbox

import "time"

// eventKind is something that can happen to a row. transitions says what each makes of it.
type eventKind uint8

const (
	onNothing eventKind = iota

	// These are callers' requests.
	onPut
	onCancel
	onTurnDown // a caller is about to hear TooOld, and may act on it
	onPrune

	// These are the log's verdicts on the row's ID.
	onPaid
	onOtherPaid
	onVoided
	onForgotten // the ID is too old for the log
	onMissing   // a lookup has not found a row that cannot be sent
	onFound     // a lookup for a caller has found a name that has no row
	onOverdue   // the log has expired the ID
	onExempt    // the ID is overdue, and the log would still take it

	// These follow a restore or an upgrade.
	onUndone
	onKept
	onGivenUp // it may have been paid out of this log's sight

	// These follow the log's word on the gateway's spelling.
	onMisspelled
	onRespelled // the log holds the name in another spelling, or its caller has been told to use one

	// These are the payload's.
	onDamaged
	onUnreadable
	onReadable
	onExpired
	onMoved

	// These are for inherited rows.
	onImported
	onMigrated
	onOtherID
	onWithheld
	onNamed

	eventKinds
)

// event has all that a transition may depend on, beside the row.
type event struct {
	kind    eventKind
	verdict verdict
	// name is given with any event that may begin a row.
	name    Name
	digest  digest
	payload []byte
	// unaccepted is for onTurnDown, barred for onNamed, and imported for onImported.
	unaccepted, barred bool
	imported           *row

	// The transaction fills in these: its time, and where a new row and the payload would go.
	now time.Time
	key rowKey
	at  place
}

// event is onNothing for a verdict that settles nothing.
func (v verdict) event() event {
	e := event{verdict: v}
	switch v.state {
	case Committed:
		e.kind = onPaid
	case Conflict:
		e.kind = onOtherPaid
	case Cancelled:
		e.kind = onVoided
	case TooOld:
		e.kind = onForgotten
	case Expired:
		e.kind = onOverdue
	case Cancelling:
		e.kind = onExempt
	default:
	}
	return e
}

// step is the one way to add, change or remove a row. It returns the row as it then is.
func (t *tx) step(old row, e event) row {
	next := t.foresee(&old, &e)
	t.record(&old, &next, &e)
	return next
}

// admit is step for a caller, who is refused if the row would need room that the outbox lacks.
func (o *Outbox) admit(t *tx, old row, e event) (row, error) {
	next := t.foresee(&old, &e)
	if next != old && (old.State == "" || e.payload != nil) {
		if err := o.checkRoom(&t.summary, rowSize(len(next.Reference), len(e.payload))); err != nil {
			return old, err
		}
	}
	t.record(&old, &next, &e)
	return next, nil
}

func (t *tx) foresee(old *row, e *event) row {
	if e.now = t.now; e.name.Reference != "" {
		e.key = t.nextKey(e.name.Created)
	}
	if e.payload != nil {
		e.at = place{t.store.journalNumber, t.payloadsAt() + uint32(len(t.payloads))}
	}
	t.store.event = *e // which spares each step an allocation
	return old.after(&t.store.event)
}

func (t *tx) record(old, next *row, e *event) {
	if *next == *old {
		return
	}
	if e.payload != nil && next.payloadAt == e.at {
		t.payloads = append(t.payloads, e.payload...)
	}
	start := len(t.changes)
	if replaced := old.State != "" && old.key != next.key; replaced {
		if !old.unnamed {
			t.Upgrade.forget(old.key, t.now)
		}
		t.changes = (&row{key: old.key}).appendHead(append(t.changes, changedHead))
	}
	if next.State != "" && next.key == old.key {
		t.changes = next.appendHead(append(t.changes, changedHead))
	} else if next.State != "" {
		t.changes = next.appendRecord(append(t.changes, addedRecord))
	}
	t.apply(t.changes[start:])
	if old.State.Pending() && next.State != old.State {
		t.settled = append(t.settled, old.Reference)
	}
}

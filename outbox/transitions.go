package outbox

import (
	"cmp"
	"slices"
	"time"
)

// none is the state of the zero row.
const none State = ""

// answerable has the states of rows whose IDs the log is asked about. A settled one is asked about only after a restore.
var answerable = []State{Waiting, Cancelling, Lost, TooOld, Committed, Cancelled}

// transitions is the whole life of a payment. An event leaves a row as it is in any state that its lines do not list.
// The functions are pure. One that returns the zero row removes it, and one that returns another key replaces it.
var transitions = []struct {
	on   eventKind
	from []State
	to   func(row, *event) row
}{
	{onPut, []State{none}, func(_ row, e *event) row { return e.newRow(Waiting).holding(e) }},
	{onPut, []State{Lost}, row.putAgain},
	{onPut, []State{Waiting}, row.putInItsTurn},
	{onPut, []State{Cancelling}, row.putBehindVoid},
	{onPut, []State{Committed}, row.putWhenPaid},
	{onCancel, []State{none}, func(_ row, e *event) row { return e.newRow(Cancelling) }},
	{onCancel, []State{Waiting, Lost}, row.cancelled},
	{onTurnDown, []State{none}, row.turnedDownAtOnce},
	{onTurnDown, []State{TooOld}, row.turnedDownForGood},
	{onPrune, []State{Committed, Cancelled, Conflict, Lost}, removed},
	{onPrune, []State{TooOld}, row.prunedToItsVoid},

	{onPaid, answerable, row.judged},
	{onOtherPaid, answerable, row.judged},
	{onVoided, answerable, row.judged},
	{onForgotten, answerable, row.judged},
	{onMissing, []State{Committed, Lost, TooOld}, row.missing},
	{onFound, []State{none}, row.found},
	{onOverdue, []State{Waiting, Cancelling}, row.expiredByLog},
	{onExempt, []State{Waiting, Cancelled}, row.exempt},

	{onUndone, []State{Committed}, row.paymentUndone},
	{onUndone, []State{Cancelled}, row.voidUndone},
	{onUndone, []State{Conflict}, removed}, // its caller has been refused, and the winner is another outbox's to send
	{onKept, []State{Committed, Cancelled, Conflict}, row.kept},
	{onGivenUp, []State{Waiting, Cancelling, Lost, TooOld, Cancelled}, func(r row, _ *event) row { return r.givenUp() }},

	{onMisspelled, []State{Waiting}, into(Lost)}, // with its payload, in case the declaration was a mistake
	{onMisspelled, []State{Cancelling}, row.dropped},
	{onRespelled, []State{Waiting, Cancelling, Lost}, row.dropped},

	{onDamaged, []State{Waiting}, row.dropped},
	{onUnreadable, []State{Waiting}, into(Lost)},
	{onReadable, []State{Lost}, row.readable},
	{onExpired, []State{Committed}, func(r row, _ *event) row { r.payloadBytes = 0; return r }},
	{onMoved, []State{Waiting, Cancelling, Committed, TooOld, Cancelled, Conflict}, row.moved},

	{onImported, []State{none}, row.imported},
	{onMigrated, answerable, row.migrated},
	{onOtherID, []State{Waiting, Cancelling, Lost, TooOld}, row.underOtherID},
	{onWithheld, []State{Waiting, Cancelling, Lost}, row.withheld},
	{onNamed, []State{Lost, Cancelling, Cancelled, TooOld}, row.named},
}

var transitionOf = func() (table [eventKinds][len(codedStates)]func(row, *event) row) {
	for _, line := range transitions {
		for _, state := range line.from {
			table[line.on][state.code()] = line.to
		}
	}
	return table
}()

func (s State) code() int { return slices.Index(codedStates[:], s) }

// after returns what an event makes of a row.
func (r *row) after(e *event) row {
	if to := transitionOf[e.kind][r.State.code()]; to != nil {
		return to(*r, e)
	}
	return *r
}

func into(state State) func(row, *event) row {
	return func(r row, _ *event) row { return r.in(state) }
}

func removed(row, *event) row { return row{} }

func (e *event) newRow(state State) row {
	return row{Transfer: Transfer{Name: e.name, State: state, AcceptedAt: e.now}, key: e.key, digest: e.digest}
}

// holding gives a row the event's payload.
func (r row) holding(e *event) row {
	r.payloadBytes, r.payloadAt = len(e.payload), e.at
	return r
}

// in returns the row in a state that has no position.
func (r row) in(state State) row { return r.with(verdict{state: state}, time.Time{}) }

// with returns the row in the state and at the position that a verdict gives.
func (r row) with(v verdict, now time.Time) row {
	r.wasTooOld, r.uncompared, r.final = r.wasTooOld || r.State == TooOld, v.uncompared, v.final
	r.adopted, r.undoneAt = r.adopted && !r.claimed, 0
	r.claimed = v.state == Committed && !v.first && !r.adopted && !r.key.inherited()
	r.overdue, r.revived = r.overdue && (v.state == Cancelling || v.state == Cancelled), false
	r.State, r.Position, r.Epoch, r.CommittedAt = v.state, 0, 0, time.Time{}
	if v.position != 0 {
		r.Position, r.Epoch, r.CommittedAt = v.position, v.epoch, now
	} else if (r.unaccepted || r.overdue) && v.state == Cancelled { // it is kept from then on, as a void would be
		r.CommittedAt = now
	}
	if v.state == Cancelled || v.state == Conflict {
		r.payloadBytes = 0
	}
	return r
}

// lacksDigest is true of a name that was cancelled before any Put came. A digest cannot change, so a Put replaces such a row.
func (r *row) lacksDigest() bool { return r.digest == digest{} && !r.key.inherited() }

func (r row) putAgain(e *event) row {
	if r.lacksDigest() {
		return e.newRow(Waiting).holding(e)
	} else if r.digest != e.digest || r.unnamed {
		return r
	}
	r.adopted = false
	r = r.in(Waiting).holding(e)
	r.revived = !r.key.inherited()
	return r
}

// putBehindVoid keeps the payload, since the winner must be compared with it if the void loses.
func (r row) putBehindVoid(e *event) row {
	if r.lacksDigest() {
		next := e.newRow(Cancelling).holding(e)
		next.wasTooOld, next.wasCancelled, next.turnedDown, next.overdue = r.wasTooOld, r.wasCancelled, r.turnedDown, r.overdue
		return next
	} else if r.digest != e.digest || r.payloadBytes > 0 || r.key.inherited() {
		return r
	}
	return r.holding(e)
}

// putWhenPaid makes an adopted row this outbox's own, with its place in the order from now, and not from when it was found.
// It sends an uncompared payload again, since only that tells whether a trimmed record had the same.
func (r row) putWhenPaid(e *event) row {
	switch {
	case r.digest != e.digest:
	case r.uncompared:
		r.adopted = false
		return r.in(Waiting).holding(e)
	case r.adopted && r.payloadBytes > 0:
		r.adopted, r.claimed, r.key, r.AcceptedAt = false, true, e.key, e.now
		return r.holding(e)
	}
	return r
}

// putInItsTurn is putWhenPaid for an adopted row that a restore has undone. It keeps the turn of a found
// payment, since the outbox that paid it may have earlier ones, and is this one's own once it is paid again.
func (r row) putInItsTurn(e *event) row {
	if r.digest != e.digest || !r.adopted || r.claimed {
		return r
	}
	r.claimed, r.key, r.AcceptedAt = true, e.key, e.now
	return r.holding(e)
}

// cancelled keeps the payload, in case that has won and a restore undoes it.
func (r row) cancelled(*event) row {
	if r.owed() {
		return r
	}
	return r.in(Cancelling)
}

// owed is true of a payment that a restore has undone, and that can be made good.
func (r *row) owed() bool { return r.State == Waiting && r.wasPaid }

// givenUp returns a row that must not be sent. It is TooOld once the log has answered its void.
func (r row) givenUp() row {
	if r.key.inherited() { // no other folder has that ID
		return r.in(TooOld)
	}
	r.wasTooOld = true
	return r.in(Cancelling)
}

func (row) turnedDownAtOnce(e *event) row {
	next := e.newRow(Waiting).givenUp()
	next.unaccepted = e.unaccepted
	return next
}

// turnedDownForGood calls for a void, unless the ID cannot commit without one.
func (r row) turnedDownForGood(*event) row {
	switch {
	case r.key.inherited() || r.turnedDown || r.wasCancelled:
	case r.final:
		r.turnedDown = true
	default:
		return r.givenUp()
	}
	return r
}

// prunedToItsVoid keeps what a restore would call for, if a caller may have acted on TooOld.
func (r row) prunedToItsVoid(e *event) row {
	if !r.turnedDown && !r.wasCancelled {
		return row{}
	}
	r.unaccepted = true
	return r.judged(&event{verdict: verdict{state: TooOld}, now: e.now})
}

func (r row) judged(e *event) row {
	v := e.verdict
	if v.position != 0 {
		r.turnedDown, r.wasPaid = false, false
	}
	r.unaccepted = r.unaccepted && v.state != Committed && v.state != Conflict
	switch {
	case r.unaccepted: // callers see it as TooOld, but it is no problem of this outbox's
		r.turnedDown, v.state = v.position == 0, Cancelled
	case v.state == Committed && r.digest == digest{}: // another outbox has paid it; a caller who asks has it adopted
		return row{}
	case v.state == TooOld && r.overdue && r.turnedDown: // the log had expired it, and now it cannot commit again
		v.state = Cancelled
	case v.state == TooOld && r.State == Cancelling && r.promised: // it had never left, and now it cannot commit
		return r.in(Cancelled)
	case v.state == Cancelled && (r.wasTooOld || r.State == TooOld) && !r.key.inherited(): // it may have been paid before its void
		r.wasCancelled = true
		return r.in(TooOld)
	}
	return r.with(v, e.now)
}

func (r row) missing(e *event) row {
	switch {
	case r.State == TooOld || r.wasTooOld: // never to be sent again, since it may have been put under a new name
		return r.judged(&event{verdict: verdict{state: TooOld, final: e.verdict.final}, now: e.now})
	case r.State == Lost:
		return r
	}
	return r.judged(&event{verdict: verdict{state: cmp.Or(e.verdict.state, Lost), final: e.verdict.final}, now: e.now})
}

// expiredByLog needs no void in this epoch. A payment that a restore has undone cannot be made good.
func (r row) expiredByLog(e *event) row {
	switch {
	case r.State == Waiting && (r.wasPaid || r.key.inherited()):
		return r.dropped(e)
	case r.State == Cancelling && (r.wasTooOld || r.key.inherited()): // its void is for the sake of other epochs
		return r
	}
	r.overdue, r.turnedDown = true, true
	return r.with(verdict{state: Cancelled}, e.now)
}

// exempt calls for a void, where the log will not do without one. Another outbox may have called it Expired.
func (r row) exempt(*event) row {
	if r.State == Waiting && r.mayBeLate() || r.State == Cancelled && (!r.overdue || r.Position != 0) {
		return r
	}
	r.overdue = true
	return r.in(Cancelling)
}

// mayBeLate is true of a waiting row that is sent however overdue it is, since it may have been paid before.
func (r *row) mayBeLate() bool { return r.wasPaid || r.revived || r.key.inherited() }

// found adopts another outbox's record, so that this one can make its answer good after a restore.
func (row) found(e *event) row {
	next := e.newRow(Waiting).holding(e).with(e.verdict, e.now)
	next.adopted, next.claimed = next.State == Committed, false
	return next
}

// paymentUndone leaves a row in doubt if it cannot be sent.
func (r row) paymentUndone(*event) row {
	if r.payloadBytes == 0 || r.wasTooOld {
		return r
	}
	next := r.in(Waiting)
	if !r.key.inherited() {
		next.wasPaid, next.claimed, next.undoneAt = true, r.claimed, r.Position
	}
	return next
}

func (r row) voidUndone(*event) row {
	r.wasCancelled = !r.key.inherited()
	return r.in(Cancelling)
}

// dropped returns a row that only its caller can revive.
func (r row) dropped(*event) row {
	r.payloadBytes = 0
	return r.in(Lost)
}

func (r row) kept(e *event) row {
	if r.Position != 0 {
		r.Epoch = e.verdict.epoch
	}
	return r
}

// readable lets a row wait again. If its payload is damaged after all, its turn will show that.
func (r row) readable(*event) row {
	if r.payloadBytes == 0 || r.unnamed {
		return r
	}
	return r.in(Waiting)
}

func (r row) moved(e *event) row {
	if r.payloadBytes > 0 {
		r.payloadAt = e.at
	}
	return r
}

func (row) imported(e *event) row { return e.imported.holding(e) }

func (r row) migrated(e *event) row {
	r.promised = r.State == Cancelled
	return r.in(e.verdict.state)
}

func (r row) underOtherID(*event) row {
	r.renewed = r.key.inherited() && !r.renewed
	return r
}

func (r row) withheld(*event) row {
	if r.unnamed = r.key.inherited(); r.unnamed && r.State == Waiting {
		return r.in(Lost)
	}
	return r
}

// named puts a row with a derived ID in the place of an unnamed one.
func (r row) named(e *event) row {
	next := r.in(Cancelling)
	switch {
	case !r.unnamed, e.barred && r.State != Lost:
		return r
	case e.barred: // it may have been a repeat already when this folder took it
		r.unnamed = false
		return r.in(TooOld)
	case r.State == Lost && r.payloadBytes == 0:
		next = r
	case r.State == Lost:
		next = r.in(Waiting)
	}
	next.Name, next.key, next.AcceptedAt = e.name, e.key, e.now
	next.unnamed, next.renewed, next.firstLeft, next.promised = false, false, false, false
	return next
}

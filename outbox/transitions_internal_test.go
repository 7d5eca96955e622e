package outbox

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

var eventNames = [eventKinds]string{
	"nothing", "put", "cancel", "turn-down", "prune", "paid", "other-paid", "voided", "forgotten", "missing", "found",
	"overdue", "exempt", "undone", "kept", "given-up",
	"misspelled", "respelled", "damaged", "unreadable", "readable", "expired", "moved", "imported", "migrated", "other-id", "withheld", "named",
}

// lifeOfAPayment has every pair of an event and a state, for a row with no flag. A dot leaves
// the row as it is, and a state's own name is a change within it.
const lifeOfAPayment = `
           none       waiting    committed  cancelled  lost       too_old    cancelling conflict
nothing    .          .          .          .          .          .          .          .
put        waiting    .          .          .          waiting    .          .          .
cancel     cancelling cancelling .          .          cancelling .          .          .
turn-down  cancelling .          .          .          .          cancelling .          .
prune      .          .          none       none       none       none       .          none
paid       .          committed  committed  committed  committed  committed  committed  .
other-paid .          conflict   conflict   conflict   conflict   conflict   conflict   .
voided     .          cancelled  cancelled  cancelled  cancelled  too_old    cancelled  .
forgotten  .          too_old    too_old    too_old    too_old    too_old    too_old    .
missing    .          .          lost       .          .          too_old    .          .
found      committed  .          .          .          .          .          .          .
overdue    .          cancelled  .          .          .          .          cancelled  .
exempt     .          cancelling .          .          .          .          .          .
undone     .          .          waiting    cancelling .          .          .          none
kept       .          .          committed  cancelled  .          .          .          conflict
given-up   .          cancelling .          cancelling cancelling cancelling cancelling .
misspelled .          lost       .          .          .          .          lost       .
respelled  .          lost       .          .          lost       .          lost       .
damaged    .          lost       .          .          .          .          .          .
unreadable .          lost       .          .          .          .          .          .
readable   .          .          .          .          waiting    .          .          .
expired    .          .          committed  .          .          .          .          .
moved      .          waiting    committed  .          .          too_old    cancelling .
imported   waiting    .          .          .          .          .          .          .
migrated   .          cancelling cancelling cancelling cancelling cancelling .          .
other-id   .          .          .          .          .          .          .          .
withheld   .          .          .          .          .          .          .          .
named      .          .          .          .          .          .          .          .
`

var (
	sampleTime    = time.UnixMilli(1e12).UTC()
	samplePayload = []byte("pay")
	sampleName    = Name{"sale", sampleTime}
	inheritedKey  = rowKey{0: 1, 6: 0x70, 8: 0x80}
)

func keyAfter(last rowKey) rowKey { return (&tx{summary: summary{LastKey: last}}).nextKey(sampleTime) }

func plainRow(state State) (r row) {
	if state == none {
		return r
	}
	r = row{Transfer: Transfer{Name: sampleName, State: Waiting, AcceptedAt: sampleTime}, key: keyAfter(rowKey{}), digest: digestOf(samplePayload), payloadBytes: 3}
	if state == Committed || state == Cancelled || state == Conflict {
		return r.with(verdict{state: state, position: 1, epoch: 1}, sampleTime)
	}
	return r.in(state)
}

// eventsOf returns the forms that an event takes, the plainest first.
func eventsOf(kind eventKind) []event {
	e := event{kind: kind, name: sampleName, now: sampleTime.Add(time.Hour), key: keyAfter(inheritedKey), at: place{2, 2}}
	also := func(change func(*event)) []event {
		other := e
		change(&other)
		return []event{e, other}
	}
	at := func(state State) verdict { return verdict{state: state, position: 2, epoch: 2} }
	switch kind {
	case onPut, onMoved, onFound:
		e.payload, e.digest, e.verdict = samplePayload, digestOf(samplePayload), at(Committed)
		return also(func(e *event) { e.digest = digestOf([]byte("another")) })
	case onPaid, onKept:
		e.verdict = at(Committed)
		return also(func(e *event) { e.verdict.uncompared = true })
	case onOtherPaid:
		e.verdict = at(Conflict)
	case onVoided:
		e.verdict = at(Cancelled)
	case onForgotten:
		e.verdict = verdict{state: TooOld, final: true}
	case onMissing:
		return also(func(e *event) { e.verdict = verdict{state: TooOld, final: true} })
	case onImported:
		e.imported, e.payload = new(plainRow(Waiting)), samplePayload
	case onMigrated:
		e.verdict.state = Cancelling
	default:
		return also(func(e *event) { e.barred, e.unaccepted = true, true })
	}
	return []event{e}
}

func TestEveryPairOfAnEventAndAStateEndsAsTheTableSays(t *testing.T) {
	lines := strings.Split(strings.TrimSpace(lifeOfAPayment), "\n")[1:]
	if len(lines) != int(eventKinds) {
		t.Fatalf("the table has %d events, want %d", len(lines), eventKinds)
	}
	for kind, line := range lines {
		got := []string{eventNames[kind]}
		for _, state := range codedStates {
			old := plainRow(state)
			switch next := old.after(&eventsOf(eventKind(kind))[0]); {
			case next == old:
				got = append(got, ".")
			case next.State == none:
				got = append(got, "none")
			default:
				got = append(got, string(next.State))
			}
		}
		if !slices.Equal(got, strings.Fields(line)) {
			t.Errorf("got  %v\nwant %v", got, strings.Fields(line))
		}
	}
}

// These hold for every row that any series of events can make, and so for every flag.
var paymentRules = map[string]func(old, next row, e *event) bool{
	"it is stored whole": func(_, next row, _ *event) bool {
		if next.key.inherited() { // which has no place for these
			next.final, next.uncompared = false, false
		}
		return next.State == none || record(next.appendRecord(nil)).row() == next
	},
	"its name and digest change only with its key": func(old, next row, _ *event) bool {
		return old.key != next.key || old.digest == next.digest && old.Name == next.Name
	},
	"only the log gives it a position": func(old, next row, e *event) bool {
		return next.Position == 0 || next.Position == old.Position || next.Position == e.verdict.position
	},
	"what is paid has a position, and what is pending none": func(_, next row, _ *event) bool {
		return next.State != Committed && next.State != Conflict && !next.State.Pending() || (next.Position == 0) == next.State.Pending()
	},
	"what waits has a payload": func(_, next row, _ *event) bool { return next.State != Waiting || next.payloadBytes > 0 },
	"what has been given up is sent again only to compare it with a payment": func(old, next row, _ *event) bool {
		sendable := []State{Waiting, Lost}
		return !next.wasTooOld || !slices.Contains(sendable, next.State) || slices.Contains(sendable, old.State) || old.uncompared
	},
	"no request but a prune changes what the log has settled": func(old, next row, e *event) bool {
		if e.kind == onPut && old.adopted && !next.adopted { // it only takes its place in the order
			old.adopted, old.claimed, old.key, old.AcceptedAt, old.payloadAt = false, true, e.key, e.now, e.at
		}
		return old.Position == 0 || old.uncompared || e.kind > onTurnDown || next == old
	},
	"a pending row goes only by the log's word": func(old, next row, e *event) bool {
		return !old.State.Pending() || next.State != none || e.kind == onPaid
	},
	"a cancellation is never taken back by a caller": func(old, next row, e *event) bool {
		return old.State != Cancelling && old.State != Cancelled || e.kind > onPrune && e.kind != onNamed || next.State != Waiting
	},
	"no request stops a payment from being made good": func(old, next row, e *event) bool {
		if e.kind == onPut && old.adopted && !old.claimed && next.claimed { // it only takes its place in the order
			old.claimed, old.key, old.AcceptedAt, old.payloadAt = true, e.key, e.now, e.at
		}
		return old.State != Waiting || !old.wasPaid || e.kind > onPrune || next == old
	},
	"what has been called expired is never sent, and only the log makes it anything else": func(old, next row, e *event) bool {
		return !old.overdue || !old.turnedDown || next.overdue || next.State == none || e.kind > onPrune && next.State != Waiting
	},
	"what has been paid is never given up for its deadline": func(old, next row, _ *event) bool {
		return !next.overdue || old.overdue || !old.owed()
	},
	"no other payload takes the place of its own": func(old, next row, e *event) bool {
		return e.kind != onPut || old.digest == digest{} || old.digest == e.digest || next == old
	},
}

func TestNoSeriesOfEventsBreaksARule(t *testing.T) {
	inherited := plainRow(Waiting)
	inherited.key, inherited.Created = inheritedKey, time.Time{}
	paths, queue := map[row]string{{}: "", inherited: "inherited"}, []row{{}, inherited}
	for ; len(queue) > 0; queue = queue[1:] {
		old := queue[0]
		for kind := range eventKinds {
			if !old.key.inherited() && kind > onImported || (kind == onMisspelled || kind == onRespelled) && !record(old.appendHead(nil)).needsSpelling() {
				continue
			}
			for _, e := range eventsOf(kind) {
				if e.key == old.key {
					e.key = keyAfter(rowKey{})
				}
				next := old.after(&e)
				path := fmt.Sprint(paths[old], " ", eventNames[kind])
				for rule, holds := range paymentRules {
					if !holds(old, next, &e) {
						t.Fatalf("%q does not hold after%s, which makes\n%+v of\n%+v", rule, path, next, old)
					}
				}
				if next.State != none {
					next = record(next.appendRecord(nil)).row()
				}
				if _, seen := paths[next]; !seen {
					paths[next], queue = path, append(queue, next)
				}
			}
		}
	}
	if t.Logf("%d rows can be reached", len(paths)); len(paths) < 500 {
		t.Error("that is too few")
	}
}

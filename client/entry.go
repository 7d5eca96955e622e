package client

import (
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
)

// NewID returns a UUIDv7 above every other that this process has made. Rising
// IDs are the cheapest for the cluster to check.
func NewID() api.ID { return uuid.Must(uuid.NewV7()) }

// DeriveID returns the ID of the transfer with this reference, created at this time. Every program,
// host and outbox derives the same, so none need store it. Another time makes another transfer.
// The time may be zero if the reference is a UUIDv7 or a ULID, which has one of its own.
func DeriveID(reference string, created time.Time) (api.ID, error) {
	return api.DeriveID(reference, created)
}

// RenewedID returns an ID to use in place of one that is api.TooOld and has surely not committed.
// It is the same ID marked as a UUIDv4, which is never too old, so a later run can work it out.
func RenewedID(id api.ID) api.ID {
	id[6] = id[6]&0x0f | 0x40
	return id
}

// Entry is one write, and what is known of it after all its attempts. Retry with
// the same Entry, and leave it alone while a call has it.
type Entry struct {
	// ID is filled in by the first call if it is zero. A gateway that must survive
	// its own crash chooses the ID first, and stores it with the payload.
	ID      api.ID
	Payload []byte
	// Void sends a void in place of the Payload. That is the only way to give a write up: once
	// the void has committed, no payload can under its ID. If one got there first, the void
	// is an api.Conflict, with the payload's position.
	Void bool
	// NeverSent is the caller's promise that no program has sent this ID before.
	// Without it, an entry that comes with its ID starts InDoubt. The first call
	// clears it.
	NeverSent bool
	// SkipIfTooLarge has Write leave the entry unknown, with the reason ProxyLimit, if a
	// proxy will not take it even alone. Otherwise Write goes on trying it now and then.
	// WriteOrdered ends at such an entry, since nothing may pass it.
	SkipIfTooLarge bool
	// OnCommit, if set, is called as soon as Result and Epoch say that the entry has
	// committed, which may be long before the call returns. It must not block, and
	// may run on several goroutines at once.
	OnCommit func(*Entry)

	// Result is the last attempt's, with one change: while the entry is InDoubt, a
	// refusal reads api.Unknown. So api.Refused means that nothing has committed
	// or ever will.
	Result api.Result
	// Epoch is the one in which the entry committed, or met its api.Conflict. Store it with the position.
	Epoch uint64
	// InDoubt is true while an attempt, by this program or an earlier one, may have
	// committed unseen.
	InDoubt bool
	// Relayed is true once an attempt has failed by way of something that may be a proxy, and has not said
	// that it marks its resends. If it hides one, the entry may have committed though it is not InDoubt.
	Relayed bool

	// subject says what Result speaks of, since a caller may reuse an Entry.
	subject subject
	// leftAfter is a position at or before which no attempt in that epoch has committed.
	leftAfter mark
	// barred means that the call's last attempt was too old for any position past barredAfter.
	barred      bool
	barredAfter uint64
}

type subject struct {
	writer *Gateway
	id     api.ID
	void   bool
}

// payload returns what is sent.
func (e *Entry) payload() []byte {
	if e.Void {
		return nil
	}
	return e.Payload
}

// TooOld reports that the last call has found the ID to be api.TooOld. In an ordered
// call that may hold of many, though Result says so only of the first.
func (e *Entry) TooOld() bool { return e.barred || e.Result.Reason == api.TooOld }

// MayHaveCommitted reports whether an entry that is not Committed may be in the log, or may yet be, whatever a
// proxy has done. Even one that is InDoubt is not, if it is TooOld and the log has forgotten
// only positions from before it left. Give an entry a RenewedID only if this is false.
func (e *Entry) MayHaveCommitted() bool {
	if e.barred && e.barredAfter <= e.leftAfter.position || e.Result.Reason == api.Conflict {
		return false
	}
	return e.InDoubt || e.Relayed
}

// travel takes the trip of an attempt, before its result is recorded.
func (e *Entry) travel(way trip) {
	if !e.InDoubt && !e.Relayed {
		e.leftAfter = way.after
	} else if e.leftAfter.epoch != way.after.epoch {
		e.leftAfter = mark{}
	}
	e.Relayed = e.Relayed || way.relayed
}

// Committed reports whether the entry is in the log, at Result.Position.
func (e *Entry) Committed() bool { return e.Result.Outcome == api.Committed }

// Voided reports whether the log holds a void under the entry's ID, at Result.Position,
// whoever has sent that.
func (e *Entry) Voided() bool {
	return e.subject.void && e.Committed() || e.Result.Reason == api.Conflict && e.Result.Void
}

// settled reports whether another attempt would be pointless.
func (e *Entry) settled() bool { return settles(e.Result) }

// adopt makes the entry g's. Whatever it was told elsewhere does not hold here.
func (e *Entry) adopt(g *Gateway) {
	if e.ID == (api.ID{}) && !e.Void {
		e.ID, e.NeverSent = NewID(), true
	}
	if now := (subject{g, e.ID, e.Void}); e.subject != now {
		e.InDoubt = e.InDoubt || !e.NeverSent
		e.subject, e.Result, e.leftAfter = now, api.Result{}, mark{}
	}
	e.NeverSent, e.barred = false, false
}

func (e *Entry) record(result api.Result) {
	switch result.Outcome {
	case api.Committed:
		e.InDoubt = false
	case api.Invalid:
		// The ID is another write's for good, or there is no position at which it can have committed.
		if result.Reason == api.Conflict || result.Reason == api.TooOld && result.Position == 0 {
			e.InDoubt = false
		}
	case api.Unknown:
		e.InDoubt = true
	case api.Refused:
		if e.InDoubt {
			result.Outcome = api.Unknown
		}
	}
	e.Result = result
}

// firstFailure describes the first entry that is not committed. If all are, it
// returns cause.
func firstFailure(entries []*Entry, cause error) error {
	for _, e := range entries {
		if !e.Committed() {
			return &WriteError{ID: e.ID, Result: e.Result, Err: cause}
		}
	}
	return cause
}

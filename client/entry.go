package client

import (
	"fmt"
	"hash/maphash"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
)

// NewID returns a UUIDv7 above every other that this process has made. Rising
// IDs are the cheapest for the cluster to check.
func NewID() api.ID { return uuid.Must(uuid.NewV7()) }

// DeriveID returns the ID of the transfer with this reference, created at this time. Every program,
// host and outbox derives the same, so none need store it. Another time makes another transfer.
// The time is cut to whole milliseconds. Cut it before you store it too, since a database may round it up.
// It may be zero if the reference is a UUIDv7 or a ULID, which has one of its own.
//
// It refuses a reference that lacks the usual api.Spelling. A gateway that has another calls api.DeriveID, which gives the same IDs.
func DeriveID(reference string, created time.Time) (api.ID, error) {
	if err := api.Spelling(0).Check(reference); err != nil {
		return api.ID{}, fmt.Errorf("%w, or by calling api.DeriveID", err)
	}
	return api.DeriveID(reference, created)
}

// Entry is one write, and what is known of it after all its attempts. Retry with
// the same Entry, and leave it alone while a call has it.
type Entry struct {
	// ID is filled in by the first call if it is zero. A gateway that must survive
	// its own crash derives the ID, or chooses it first and stores it with the payload.
	ID      api.ID
	Payload []byte
	// Legs are further payloads, which commit together with Payload or not at all, at the positions after it. They go in
	// one bundle, so the gateway must be allowed those, and all must fit in api.MaxBundleBytes. api.LegID gives their IDs.
	// Every attempt under the ID must have the same. A Void gives all of them up.
	Legs [][]byte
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
	// NeverLate matters only after a restore, when the log takes overdue payments that may have been undone. It has such an
	// entry end as invalid with api.Late, in place of being sent. Set it if the payment is not known to have committed before, and then send a void.
	// A call that does not wait refuses it with api.Late, unsent.
	NeverLate bool
	// OnCommit, if set, is called as soon as Result and Epoch say that the entry has
	// committed, which may be long before the call returns. It must not block, and
	// may run on several goroutines at once.
	OnCommit func(*Entry)
	// OnConflict is like OnCommit, for an entry whose ID another write has taken. In an ordered call
	// it also tells of those behind the first failure, whose Result then becomes api.OutOfOrder.
	OnConflict func(*Entry)
	// OnExpired is like OnCommit, for an entry that has ended as api.Expired.
	OnExpired func(*Entry)
	// OnRefusal is like OnCommit, for each attempt of Write or TryWrite that is refused.
	// It does not wait for the other writes of the request.
	OnRefusal func(*Entry)

	// Result is the last attempt's, with one change: while the entry is InDoubt, a refusal
	// reads api.Unknown. Even api.Refused speaks only of the attempts that this client
	// saw, and a proxy may have made others.
	Result api.Result
	// Epoch is the one in which the entry committed, expired, or met its api.Conflict. Store it with the position.
	Epoch uint64
	// InDoubt is true while an attempt, by this program or an earlier one, may have
	// committed unseen.
	InDoubt bool

	// subject says what Result speaks of, since a caller may reuse an Entry.
	subject subject
}

type subject struct {
	writer *Gateway
	id     api.ID
	void   bool
	// content is a hash, since a caller may fill the same buffer again.
	content uint64
}

var contentSeed = maphash.MakeSeed()

func (e *Entry) hashContent() uint64 {
	hash := maphash.Bytes(contentSeed, e.payload())
	for _, leg := range e.legs() {
		hash = maphash.Comparable(contentSeed, [2]uint64{hash, maphash.Bytes(contentSeed, leg)})
	}
	return hash
}

// payload returns what is sent.
func (e *Entry) payload() []byte {
	if e.Void {
		return nil
	}
	return e.Payload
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
	if now := (subject{g, e.ID, e.Void, e.hashContent()}); e.subject != now {
		e.InDoubt = e.InDoubt || !e.NeverSent
		e.subject, e.Result = now, api.Result{}
	}
	e.NeverSent = false
}

func (e *Entry) record(result api.Result) {
	switch result.Outcome {
	case api.Committed:
		e.InDoubt = false
	case api.Invalid:
		if result.Reason == api.Conflict || result.Reason == api.Expired { // the ID is another write's for good, or nobody's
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
			return &WriteError{ID: e.ID, Result: e.Result, InDoubt: e.InDoubt, Err: cause}
		}
	}
	return cause
}

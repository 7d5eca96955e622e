package outbox

import (
	"crypto/sha256"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/weirlog/weir/api"
)

// State is how far a transfer has got.
type State string

// The states of a transfer.
const (
	// Waiting is on the local disk, and not known to be in the log.
	Waiting State = "waiting"
	// Committed is in the log. Only a recovery can undo that.
	Committed State = "committed"
	// Cancelling has a void on its way to the log. The transfer may still get there first.
	Cancelling State = "cancelling"
	// Cancelled has a void in its place in the log, so it cannot commit. Only a recovery can undo that.
	Cancelled State = "cancelled"
	// Expired has missed its gateway's deadline. It has not been paid, and cannot be. It is stored as Cancelled.
	Expired State = "expired"
	// Conflict has another payload in its place in the log, which was put under the same name at another outbox.
	// From Get or Wait, which take no payload, it does not show that the caller's is unpaid. Put tells that.
	Conflict State = "conflict"
	// Lost has no payload to send: that is damaged, or had been dropped when a recovery undid it.
	// Putting it again sends it again. One that was taken in another spelling than the gateway's is Lost too, and is refused.
	Lost State = "lost"
	// TooOld may have committed so long ago that the log has forgotten it, so it cannot be
	// sent again. Only a backup of the log can tell.
	TooOld State = "too_old"
)

// Pending reports whether the outbox has yet to hear the log's answer.
func (s State) Pending() bool { return s == Waiting || s == Cancelling }

// Reasons that the outbox gives in an *api.Error, beside those of package api.
const (
	// Full refuses a transfer for which there is no room.
	Full api.Reason = "outbox_full"
	// WasCancelled refuses a transfer whose reference has been cancelled.
	WasCancelled api.Reason = "cancelled"
	// AlreadySent refuses to cancel a transfer that is in the log.
	AlreadySent api.Reason = "already_sent"
	// Unconfirmed means that only the log can answer, and it has not yet.
	Unconfirmed api.Reason = "unconfirmed"
	// Stopped answers any call once the outbox has been closed or its disk has failed.
	Stopped api.Reason = "stopped"
)

// MaxReferenceBytes is the longest that a reference may be.
const MaxReferenceBytes = 200

// Name names a transfer, at every outbox of its gateway. The transfer's ID follows from it.
type Name struct {
	// Reference is the caller's own, such as an order number.
	Reference string `json:"reference"`
	// Created is when the caller created the transfer, in whole milliseconds. It must be the same
	// in every call. It may be left zero if the reference is a UUIDv7 or a ULID, which has a time of its own.
	Created time.Time `json:"created,omitzero"`
}

// complete checks a name, and returns it with its time as that is stored.
func (n Name) complete() (_ Name, err error) {
	if r := n.Reference; r == "" || len(r) > MaxReferenceBytes || !utf8.ValidString(r) || strings.ContainsFunc(r, unicode.IsControl) {
		return n, api.FieldErrorf(api.Malformed, "reference", "a reference is 1 to %d bytes of UTF-8, with no control characters", MaxReferenceBytes)
	}
	n.Created, err = api.Created(n.Reference, n.Created)
	return n, err
}

// checkPrecision refuses a time that a database might round into the next millisecond, and so into another transfer.
func (n Name) checkPrecision() error {
	whole := n.Created.Truncate(time.Millisecond)
	if whole.Equal(n.Created) {
		return nil
	} else if _, dated := api.ReferenceTime(n.Reference); dated { // which takes no other time
		return nil
	}
	return api.FieldErrorf(api.Malformed, "created", "is finer than a millisecond, and a database that rounds it could make a repeat into a second transfer; "+
		"cut it to %s before you store it, and send that under the same reference", whole.UTC().Format(time.RFC3339Nano))
}

// Transfer is what is known of one name.
type Transfer struct {
	// Name has no time if a release before 0.5.0 accepted the transfer.
	Name
	// ID is the one that the transfer, or its void, has in the log.
	ID    api.ID `json:"id"`
	State State  `json:"state"`
	// AcceptedAt is zero if only the log knows of the transfer.
	AcceptedAt time.Time `json:"accepted_at,omitzero"`

	// The rest are zero unless the log holds a record with this ID. CommittedAt is when the outbox heard of it.
	Position    uint64    `json:"position,omitempty"`
	Epoch       uint64    `json:"epoch,omitempty"`
	CommittedAt time.Time `json:"committed_at,omitzero"`
}

// digest tells a repeated payload from another, after the payload itself is gone.
type digest [16]byte

func digestOf(payload []byte) digest {
	sum := sha256.Sum256(payload)
	return digest(sum[:])
}

func checkPayload(payload []byte, legs [][]byte) error {
	switch {
	case len(payload) == 0: // far more often a forgotten body than a transfer
		return api.FieldErrorf(api.Malformed, "payload", "the payload is empty")
	case len(payload) > api.MaxPayloadBytes:
		return errPayloadTooLarge
	case slices.ContainsFunc(legs, func(leg []byte) bool { return len(leg) == 0 }):
		return api.FieldErrorf(api.Malformed, "legs", "a leg is empty")
	}
	return api.CheckLegs(payload, legs)
}

var errPayloadTooLarge = api.FieldErrorf(api.TooLarge, "payload", "a payload is at most %d bytes", api.MaxPayloadBytes)

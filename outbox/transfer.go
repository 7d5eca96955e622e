package outbox

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

// State is how far a transfer has got.
type State string

// The states of a transfer.
const (
	// Waiting is on the local disk, and not known to be in the log.
	Waiting State = "waiting"
	// Committed is in the log. Only a recovery can undo that.
	Committed State = "committed"
	// Cancelled is not in the log, and never will be.
	Cancelled State = "cancelled"
	// Lost has no payload to send: that is damaged, or had been dropped when a recovery undid it.
	// Putting it again sends it again.
	Lost State = "lost"
	// TooOld may have committed so long ago that the log has forgotten it, so it cannot be
	// sent again. Only a backup of the log can tell.
	TooOld State = "too_old"
)

// Reasons that the outbox gives in an *api.Error, beside those of package api.
const (
	// Full refuses a transfer for which there is no room.
	Full api.Reason = "outbox_full"
	// WasCancelled refuses a transfer whose reference has been cancelled.
	WasCancelled api.Reason = "cancelled"
	// AlreadySent refuses to cancel a transfer that is in the log, or may yet be.
	AlreadySent api.Reason = "already_sent"
	// Unconfirmed answers a cancellation that only the log can confirm, until it has. The transfer is not sent meanwhile.
	Unconfirmed api.Reason = "unconfirmed"
	// Forgot refuses a reference that the outbox does not know, while it may have forgotten some.
	Forgot api.Reason = "forgot"
	// Stopped answers any call once the outbox has been closed or its disk has failed.
	Stopped api.Reason = "stopped"
)

// MaxReferenceBytes is the longest that a reference may be.
const MaxReferenceBytes = 200

// Transfer is what the outbox knows of one reference.
type Transfer struct {
	Reference string `json:"reference"`
	// ID is the one that the transfer has in the log. It can change once, while the transfer waits.
	ID         api.ID    `json:"id"`
	State      State     `json:"state"`
	AcceptedAt time.Time `json:"accepted_at"`

	// The rest are zero unless State is Committed. CommittedAt is when the outbox heard of it.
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

func checkReference(reference string) error {
	if reference == "" || len(reference) > MaxReferenceBytes || !utf8.ValidString(reference) || strings.ContainsFunc(reference, unicode.IsControl) {
		return api.FieldErrorf(api.Malformed, "reference", "a reference is 1 to %d bytes of UTF-8, with no control characters", MaxReferenceBytes)
	}
	return nil
}

func checkPayload(payload []byte) error {
	switch {
	case len(payload) == 0: // far more often a forgotten body than a transfer
		return api.FieldErrorf(api.Malformed, "payload", "the payload is empty")
	case len(payload) > api.MaxPayloadBytes:
		return errPayloadTooLarge
	}
	return nil
}

var errPayloadTooLarge = api.FieldErrorf(api.TooLarge, "payload", "a payload is at most %d bytes", api.MaxPayloadBytes)

// idAfter returns a new UUIDv7 above last, even if the clock has been set back.
func idAfter(last api.ID) api.ID {
	id, least := client.NewID(), justAbove(last)
	if later(least, id) {
		copy(id[:8], least[:])
	}
	return id
}

// justAbove returns the lowest UUIDv7 whose first half is above this one's.
func justAbove(id api.ID) api.ID {
	const (
		// The first half is 48 bits of milliseconds, the version, and 12 bits of a millisecond.
		fractionMask = 0x0fff
		version      = 0x7000
	)
	head := binary.BigEndian.Uint64(id[:])
	if head&fractionMask == fractionMask {
		head = (head>>16+1)<<16 | version
	} else {
		head++
	}
	above := beforeAll
	binary.BigEndian.PutUint64(above[:], head)
	return above
}

func laterOf(a, b api.ID) api.ID {
	if later(a, b) {
		return a
	}
	return b
}

func later(a, b api.ID) bool { return string(a[:]) > string(b[:]) }

// below returns an ID whose first half is just under this one's.
func below(id api.ID) api.ID {
	binary.BigEndian.PutUint64(id[:], binary.BigEndian.Uint64(id[:])-1)
	return id
}

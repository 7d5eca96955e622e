package api

import (
	"net/http"
	"strings"
	"time"

	"github.com/google/uuid"
)

// ID names a write among those of its gateway, for the life of the log. It never commits twice.
type ID = uuid.UUID

// IsRawHash reports whether an ID is neither a UUID, by its version and variant, nor a counter,
// which has four zero bytes in a row. A log at level 4 takes no new ID of that kind, because
// one hash in 10,000 reads as a UUIDv7 of a past date, and would be TooOld.
func IsRawHash(id ID) bool {
	isUUID := id.Variant() == uuid.RFC4122 && id.Version() >= 1 && id.Version() <= 8
	return !isUUID && !strings.Contains(string(id[:]), "\x00\x00\x00\x00")
}

const (
	// RememberIDs is how long a log remembers an ID after its record is trimmed, unless an operator sets otherwise.
	RememberIDs = 7 * 24 * time.Hour
	// LeastRememberIDs is the shortest that an operator may set, outside a lab.
	LeastRememberIDs = 24 * time.Hour
)

// LogID is the random identity that a log gets when it is founded.
type LogID = uuid.UUID

// Write is one signed record on its way in. Bytes are base64 in JSON.
type Write struct {
	Gateway   string `json:"gateway"`
	ID        ID     `json:"id"`
	Payload   []byte `json:"payload"`
	Signature []byte `json:"signature,omitempty"`
	// KeyVersion names the gateway key that signed. Zero means 1, the first.
	KeyVersion uint32 `json:"key_version,omitempty"`
	// Void makes the write a cancellation: it takes the ID, so that no payload can commit under it.
	// A void has no payload, and its signature covers AppendSignedVoid.
	Void bool `json:"void,omitempty"`
	// Bundle is set in the first write of one, whose Signature then covers them all.
	Bundle Bundle `json:"bundle,omitzero"`
	// Outbox is optional. Over HTTP only a request's first write can have one, in HeaderOutbox.
	Outbox OutboxReport `json:"-"`
	// Epoch, inside a validator, is the one that the write's request names, or zero.
	Epoch uint64 `json:"-"`
}

// Batch is many writes in one request. Each has its own outcome.
type Batch struct {
	Writes []Write `json:"writes"`
	// Order, if set, makes them commit in the order given, or not at all.
	Order *Order `json:"order,omitempty"`
}

// BatchResult answers a Batch, in the same order.
type BatchResult struct {
	Results []Result `json:"results"`
}

// Outcome is what became of one attempt at a write.
type Outcome string

// The four outcomes.
const (
	Committed Outcome = "committed" // durable on a majority
	Refused   Outcome = "refused"   // this attempt will never commit
	Unknown   Outcome = "unknown"   // it may commit; retry with the same ID
	Invalid   Outcome = "invalid"   // retrying cannot help
)

// Reason says why a write did not commit, or why another request failed.
type Reason string

// Reasons for a refusal.
const (
	OverCapacity Reason = "over_capacity"
	OverShare    Reason = "over_share"
	// LookupsBusy holds back one write, whose ID the leader would have to read from its disk.
	LookupsBusy Reason = "lookups_busy"
	NoLeader    Reason = "no_leader"
	NoSpace     Reason = "no_space"
	CatchingUp  Reason = "catching_up"
)

// Reasons for an unknown outcome.
const (
	LeaderLost Reason = "leader_lost"
	TimedOut   Reason = "timed_out"
)

// Reasons for an invalid write.
const (
	Malformed      Reason = "malformed"
	TooLarge       Reason = "too_large"
	UnknownGateway Reason = "unknown_gateway"
	UnknownKey     Reason = "unknown_key"
	RetiredKey     Reason = "retired_key"
	BadSignature   Reason = "bad_signature"
	Conflict       Reason = "conflict"
	// TooOld says that the log may have forgotten this ID. The write may have committed
	// long ago, so it has not failed. If it has not, it never will. Lookups give it too.
	TooOld Reason = "too_old"
)

// Reasons that only reads and administration give.
const (
	NotFound     Reason = "not_found"
	Trimmed      Reason = "trimmed"
	Unauthorized Reason = "unauthorized"
	Forbidden    Reason = "forbidden"
	Repairing    Reason = "repairing" // this validator's copy is damaged; ask another
	Rejected     Reason = "rejected"  // the command does not fit the cluster's state
)

// HTTPStatus is the status code that carries r.
func (r Reason) HTTPStatus() int {
	switch r {
	case OverCapacity, OverShare, LookupsBusy, OutOfOrder, Unbundle, Late:
		return http.StatusTooManyRequests
	case NoLeader, NoSpace, CatchingUp, WrongLog, WrongEpoch, UpgradeNeeded, Repairing:
		return http.StatusServiceUnavailable
	case LeaderLost, TimedOut:
		return http.StatusGatewayTimeout
	case Malformed:
		return http.StatusBadRequest
	case TooLarge:
		return http.StatusRequestEntityTooLarge
	case UnknownGateway, UnknownKey, RetiredKey, BadSignature, Unauthorized:
		return http.StatusUnauthorized
	case Conflict, Expired, Rejected, ShardHeld, Fenced, ConsumerStopped:
		return http.StatusConflict
	case NotFound:
		return http.StatusNotFound
	case Trimmed, TooOld:
		return http.StatusGone
	case TicketNeeded:
		return http.StatusPreconditionRequired
	case Forbidden:
		return http.StatusForbidden
	}
	return http.StatusInternalServerError
}

// Outcome is what a failure of a whole request, for this reason, means for each write in it.
func (r Reason) Outcome() Outcome {
	switch status := r.HTTPStatus(); {
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		return Refused
	case status < http.StatusInternalServerError:
		return Invalid
	}
	return Unknown
}

// Result answers one attempt at a write.
type Result struct {
	Outcome Outcome `json:"outcome"`
	// Position is the write's place in the log. With a conflict, it is the
	// place of the write that holds the ID. With TooOld, it is the last place
	// at which the write may have committed.
	Position  uint64 `json:"position,omitempty"`
	Duplicate bool   `json:"duplicate,omitempty"`
	Reason    Reason `json:"reason,omitempty"`
	// Void, with a conflict, says that the write which holds the ID is a void. Otherwise that has a payload.
	Void bool `json:"void,omitempty"`
	// Bundles, with a commit, says that the gateway is allowed them.
	Bundles bool `json:"bundles,omitempty"`
	// Slow, with a commit, says that the other validators of this one's region are answering sooner.
	Slow bool `json:"slow,omitempty"`
	// RetryAfterMS is how long the whole gateway should send nothing.
	RetryAfterMS int64 `json:"retry_after_ms,omitempty"`
	// Pace is how many writes a second the gateway should send while it has
	// any waiting. Zero means that there is no limit.
	Pace    float64 `json:"pace,omitempty"`
	Scope   Scope   `json:"scope,omitempty"`
	Field   string  `json:"field,omitempty"`
	Message string  `json:"message,omitempty"`
}

// HTTPStatus is the status code that carries a single write's result.
func (r Result) HTTPStatus() int {
	if r.Outcome == Committed {
		return http.StatusOK
	}
	return r.Reason.HTTPStatus()
}

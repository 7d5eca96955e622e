package api

import (
	"errors"
	"fmt"
	"net/http"
)

// Record is a committed write.
type Record struct {
	Position   uint64 `json:"position"`
	Time       Time   `json:"time"`
	Gateway    string `json:"gateway"`
	ID         ID     `json:"id"`
	KeyVersion uint32 `json:"key_version,omitempty"`
	Payload    []byte `json:"payload"`
	Signature  []byte `json:"signature"`
	// Void marks a cancellation, which has no payload and moves no money.
	Void bool `json:"void,omitempty"`
	// Bundle is set if the record is in one. Its Signature is then the bundle's, which VerifyBundle checks.
	Bundle BundlePlace `json:"bundle,omitzero"`
	// Trimmed marks a lookup of a write whose bytes the log no longer holds.
	Trimmed bool `json:"trimmed,omitempty"`
	// BackedUp, in a gateway's own lookup, is the last position that the log's backup
	// holds. It is nil if retention waits for no backup.
	BackedUp *uint64 `json:"backed_up,omitempty"`
	// Cursor is where a reader goes on after this record. A lookup gives none.
	Cursor Cursor `json:"cursor,omitzero"`
	// Last is Page.Last, on some lines of an unfiltered tail over HTTP. The clients move it to their pages.
	Last uint64 `json:"last,omitempty"`
	// Epoch is the one in which the Go client read the record.
	Epoch uint64 `json:"-"`
}

// Page is a stretch of the log.
type Page struct {
	Records []Record `json:"records"`
	// Next is the position to read from next. With a Filter it says how far the validator
	// has looked, which may be well past the last record, or not far enough to find one.
	Next uint64 `json:"next"`
	// Last is the newest position that the validator had applied.
	Last uint64 `json:"last"`
	// Undated counts the records before Next that a range passed over only because they lack the time
	// which it tests. Each page of a read or a tail counts its own.
	Undated uint64 `json:"undated,omitempty"`
	// UndatedUnknown says that the range also passed over deleted records, and cannot count those that had no time.
	UndatedUnknown bool `json:"undated_unknown,omitempty"`
	// Cursor is where a reader goes on after this page. Store it, and not Next, which names no history.
	Cursor Cursor `json:"cursor,omitzero"`
	// Epoch is the one in which the Go client read the page.
	Epoch uint64 `json:"-"`
}

// Error is the body of every failure other than a write's.
type Error struct {
	Reason       Reason `json:"reason"`
	Field        string `json:"field,omitempty"`
	Message      string `json:"message"`
	RetryAfterMS int64  `json:"retry_after_ms,omitempty"`
	// Scope comes with a request for writes that was refused as a whole.
	Scope Scope `json:"scope,omitempty"`
	// FirstPosition comes with Trimmed: the oldest record still held. With TooOld, the
	// write is at no position from this one on.
	FirstPosition uint64 `json:"first_position,omitempty"`
	// KeptThrough and Cursor come with WrongEpoch, for a read that named its start. The reader
	// undoes what it has read after that position, and goes on from that cursor. A Claim gets a Cursor with Trimmed too.
	KeptThrough *uint64 `json:"kept_through,omitempty"`
	Cursor      Cursor  `json:"cursor,omitzero"`
	// Ticket comes with TicketNeeded.
	Ticket string `json:"ticket,omitempty"`
}

// HTTPStatus is the Reason's. But a write in the wrong epoch is only refused, while no retry helps a read.
func (e *Error) HTTPStatus() int {
	if e.Reason == WrongEpoch {
		return http.StatusConflict
	}
	return e.Reason.HTTPStatus()
}

// Errorf builds an Error.
func Errorf(reason Reason, format string, args ...any) *Error {
	return &Error{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

// FieldErrorf builds an Error about one field of a request.
func FieldErrorf(reason Reason, field, format string, args ...any) *Error {
	return &Error{Reason: reason, Field: field, Message: fmt.Sprintf(format, args...)}
}

// ReasonOf returns the reason of the Error that err holds, or "" if it holds none.
func ReasonOf(err error) Reason {
	if answer, ok := errors.AsType[*Error](err); ok {
		return answer.Reason
	}
	return ""
}

func (e *Error) Error() string {
	if e.Field != "" {
		return fmt.Sprintf("%s: %s: %s", e.Reason, e.Field, e.Message)
	}
	return fmt.Sprintf("%s: %s", e.Reason, e.Message)
}

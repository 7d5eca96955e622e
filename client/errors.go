package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client/pace"
	"github.com/weirlog/weir/internal/endpoint"
)

// Reasons that the client gives itself, beside those of package api.
const (
	// Paused refuses a write without sending it, because the gateway is obeying a hint.
	Paused api.Reason = "paused"
	// Unreachable refuses a write that reached no validator.
	Unreachable api.Reason = "unreachable"
	// NoAnswer is the unknown outcome of a timeout, a closed connection or a proxy's error.
	NoAnswer api.Reason = "no_answer"
	// ProxyLimit is the unknown outcome of a request that a proxy found too large.
	ProxyLimit = pace.ProxyLimit
)

var (
	// ErrUnreachable marks a request that has certainly had no effect.
	ErrUnreachable = endpoint.ErrUnreachable
	// ErrNoLogID stops a client that could not tell whose cluster it has reached.
	ErrNoLogID = errors.New("no log ID is given, and an address may lead to any cluster; `weir status` shows a log's ID")
	// ErrWrongLog means that every endpoint serves another log than the client's.
	ErrWrongLog = errors.New("every endpoint serves another log")
	// ErrEpochNotWorking means that a validator showed an epoch to which no writer may move, as it does while there is no leader.
	ErrEpochNotWorking = errors.New("has ended or takes no writes yet")
	// ErrGap means that a validator skipped a position.
	ErrGap = errors.New("gap in the log")
)

// WriteError describes an entry that a call did not see commit. Only api.Conflict and api.Expired show
// that it is not in the log and never will be; to give any other up, see [Entry.Void].
type WriteError struct {
	ID api.ID
	// Result and InDoubt are the entry's.
	api.Result
	InDoubt bool
	// Err is what ended the call early, such as its context, or nil.
	Err error
}

func (e *WriteError) Error() string {
	text := fmt.Sprintf("write %s: %s: %s", e.ID, e.Outcome, e.Reason)
	for _, detail := range []string{e.Field, e.Message} {
		if detail != "" {
			text += ": " + detail
		}
	}
	if e.InDoubt && e.Outcome == api.Invalid {
		text += " (an earlier attempt is in doubt)"
	}
	if e.Err != nil {
		text += fmt.Sprintf(" (%v)", e.Err)
	}
	return text
}

func (e *WriteError) Unwrap() error { return e.Err }

// RetryAfter is how long the gateway should send nothing.
func (e *WriteError) RetryAfter() time.Duration {
	return time.Duration(e.RetryAfterMS) * time.Millisecond
}

// HasReason reports whether err is a *WriteError or an *api.Error with the
// given reason.
func HasReason(err error, reason api.Reason) bool {
	if write, ok := errors.AsType[*WriteError](err); ok {
		return write.Reason == reason
	}
	return reason != "" && api.ReasonOf(err) == reason
}

// outcomeOf is what an error for a whole request means for each write in it.
func outcomeOf(err error) api.Result {
	var answer *api.Error
	switch {
	case errors.Is(err, ErrUnreachable):
		return api.Result{Outcome: api.Refused, Reason: Unreachable, Message: err.Error()}
	case errors.Is(err, endpoint.ErrProxyLimit):
		return api.Result{Outcome: api.Unknown, Reason: ProxyLimit, Message: err.Error()}
	case !errors.As(err, &answer):
		return api.Result{Outcome: api.Unknown, Reason: NoAnswer, Message: err.Error()}
	}
	return api.Result{
		Outcome: answer.Reason.Outcome(), Reason: answer.Reason, Field: answer.Field,
		Message: answer.Message, RetryAfterMS: answer.RetryAfterMS, Scope: answer.Scope,
	}
}

// permanent reports whether asking again, or elsewhere, cannot help.
func permanent(err error) bool {
	var epoch *EpochError
	return errors.As(err, &epoch) || errors.Is(err, ErrWrongLog) || errors.Is(err, ErrNoLogID) || outcomeOf(err).Outcome == api.Invalid
}

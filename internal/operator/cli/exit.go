package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/endpoint"
)

// The exit codes.
const (
	ExitFailure     = 1
	ExitUsage       = 2
	ExitTryLater    = 3
	ExitUnknown     = 4
	ExitRejected    = 5
	ExitNotFound    = 6
	ExitDenied      = 7
	ExitRecovered   = 8
	ExitInterrupted = 130
)

// ExitCodes explains the codes in the help.
const ExitCodes = `Exit codes:
  0    done
  1    any other failure
  2    bad flags, arguments or files
  3    the cluster refused or could not be reached; try again later
  4    the outcome is unknown; run the same command again, and a write with its --job and --created
  5    the cluster rejected it; trying again cannot help
  6    not found, or trimmed, or a range has left out undated records
  7    the token is missing, wrong or of too low a role
  8    a restore or a forced recovery has changed the log under the command
  130  interrupted`

type codedError struct {
	error
	code int
}

func (e codedError) Unwrap() error { return e.error }

// WithCode gives an error an exit code. It leaves nil alone.
func WithCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return codedError{err, code}
}

// Usage marks an error as the caller's own. It leaves nil alone.
func Usage(err error) error { return WithCode(ExitUsage, err) }

// Usagef builds a Usage error.
func Usagef(format string, args ...any) error { return Usage(fmt.Errorf(format, args...)) }

// InDoubt marks the failure of writes that an earlier attempt may have committed,
// so that it does not pass for a refusal. It leaves nil alone.
func InDoubt(err error) error {
	if exitCode(err) == ExitTryLater {
		return WithCode(ExitUnknown, err)
	}
	return err
}

// exitCode returns the code for a command's error.
func exitCode(err error) int {
	var (
		coded  codedError
		write  *client.WriteError
		answer *api.Error
	)
	switch {
	case errors.Is(err, context.Canceled):
		return ExitInterrupted
	case errors.As(err, &coded):
		return coded.code
	case errors.Is(err, client.ErrNoLogID):
		return ExitUsage
	case errors.As(err, new(*client.EpochError)), client.HasReason(err, api.ConsumerStopped):
		return ExitRecovered
	case errors.As(err, &write):
		return map[api.Outcome]int{api.Refused: ExitTryLater, api.Unknown: ExitUnknown, api.Invalid: ExitRejected}[write.Outcome]
	case errors.As(err, &answer):
		return reasonCode(answer.Reason)
	case errors.Is(err, client.ErrUnreachable), errors.Is(err, client.ErrEpochNotWorking), errors.Is(err, endpoint.ErrNoValidator), errors.Is(err, context.DeadlineExceeded):
		return ExitTryLater
	}
	return ExitFailure
}

// WorthWaitingFor reports whether a later attempt might end differently.
func WorthWaitingFor(err error) bool {
	code := exitCode(err)
	return (code == ExitTryLater || code == ExitUnknown || code == ExitFailure) && !errors.Is(err, client.ErrWrongLog)
}

func reasonCode(reason api.Reason) int {
	if reason == api.UnknownGateway { // whose 401 is no fault of the token
		return ExitRejected
	}
	switch reason.HTTPStatus() {
	case http.StatusUnauthorized, http.StatusForbidden:
		return ExitDenied
	case http.StatusNotFound, http.StatusGone:
		return ExitNotFound
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return ExitTryLater
	case http.StatusGatewayTimeout:
		return ExitUnknown
	case http.StatusInternalServerError:
		return ExitFailure
	}
	return ExitRejected
}

const seeStatus = "`weir status` shows why."

var advice = map[api.Reason]string{
	api.Unauthorized:   "Put a valid token in the profile or in $WEIR_TOKEN; an administrator makes one with `weir token add`.",
	api.Forbidden:      "This needs a token with the admin role.",
	api.UnknownGateway: "An administrator registers a gateway with `weir gateway add`.",
	api.UnknownKey:     "Check the key's version against `weir gateway list NAME`.",
	api.RetiredKey:     "Sign with the gateway's newest key, or register one with `weir gateway rotate`.",
	api.BadSignature:   "Check the key file and its version against `weir gateway list NAME`.",
	api.Conflict:       "The ID already belongs to another payload, or to a void; `weir read --id ID` shows it.",
	api.TooOld:         "The log has forgotten IDs that old. If a write had this one, `weir read --backup DIR` shows it.",
	client.ProxyLimit:  "Raise the proxy's limit on a request's size, or name a validator with --endpoint.",
	api.NoLeader:       seeStatus,
	api.CatchingUp:     seeStatus,
	api.TimedOut:       seeStatus,
	api.NoSpace:        "Give the validators more disk, or free some with `weir trim`.",
}

// adviceFor says what to do about an error, or returns "".
func adviceFor(err error) string {
	var (
		write       *client.WriteError
		answer      *api.Error
		certificate *tls.CertificateVerificationError
	)
	switch {
	case errors.As(err, &certificate):
		return "Name the cluster's CA in the profile or with --ca, and use a host name that its certificates list."
	case errors.As(err, new(tls.RecordHeaderError)):
		return "That port serves plain text, so its URL starts with http://."
	case errors.Is(err, endpoint.ErrNotHTTP):
		return "That port does not speak HTTP. Name the validator's HTTP port, not its gRPC or peer port."
	case errors.Is(err, client.ErrNoLogID):
		return "Put it in the profile as log_id, or give it with --log-id or $WEIR_LOG_ID."
	case errors.Is(err, client.ErrWrongLog):
		return "The profile's log_id names the log that it is for. Point it at that cluster, or use the other cluster's profile or --log-id."
	case errors.Is(err, client.ErrUnreachable):
		return "Check that the cluster is running, and that the profile or --endpoint points at its HTTP ports."
	case errors.As(err, &write):
		return advice[write.Reason]
	case !errors.As(err, &answer):
		return ""
	case answer.Reason == api.UnknownGateway:
		return "Check the gateway's name against `weir gateway list`."
	case answer.Reason == api.Trimmed && answer.Cursor.IsZero(): // a consumer is told where to go on
		return fmt.Sprintf("The oldest record still held is at --from %d. `weir read --backup DIR` reads what a backup holds.", answer.FirstPosition)
	}
	return advice[answer.Reason]
}

// MayPass reports whether a failure has the exit code ExitTryLater.
func MayPass(err error) bool { return err != nil && exitCode(err) == ExitTryLater }

package ingress

import (
	"fmt"

	"github.com/weirlog/weir/api"
)

// A bundle is one candidate, so it is judged, verified, forwarded and charged whole. This is all that is peculiar to it.

var (
	overCeiling    = unbundle("the bundle is more than this validator's part of the bound; send fewer writes in one")
	partlyKnown    = unbundle("")
	twiceInABundle = invalid(api.Malformed, "bundle", "has one ID twice")
)

// unbundle has no hint, since the gateway need not pause.
func unbundle(message string) api.Result {
	return api.Result{Outcome: api.Refused, Reason: api.Unbundle, Message: message}
}

func isBundle(first *api.Write) bool { return first.Bundle.Count > 0 }

func bundlesNotAllowed(first *api.Write) api.Result {
	return unbundle(fmt.Sprintf("this gateway is not allowed bundles; sign each write, or run `weir gateway bundles %s on`", first.Gateway))
}

// bundleWellFormed fills in the result of all the writes, if any of them is at fault.
func bundleWellFormed(writes []api.Write, result *api.Result) bool {
	if _, cause := api.SignedTogether(writes); cause != nil {
		*result = invalid(cause.Reason, cause.Field, cause.Message)
		return false
	}
	for i := 1; i < len(writes); i++ {
		if !contentWellFormed(&writes[i], result) {
			result.Message += fmt.Sprintf(" (at index %d of the bundle)", i)
			return false
		}
	}
	return true
}

// smallRequest is the most writes that may be hashed with no turn at the cores, or signatures checked in the turn of their hashing.
const smallRequest = 64

// awaitTurnForBundles makes many bundled writes queue for the cores, as they would if each had a signature.
// Otherwise they could starve the validator, and no queue would show it. It reports whether the turn covers their signatures too.
func (in *Ingress) awaitTurnForBundles(s *scratch) bool {
	if in.AwaitTurn == nil || int(s.screened.Writes)-len(s.candidates) < smallRequest {
		return false
	}
	in.AwaitTurn(int(s.screened.Writes))
	return len(s.candidates) <= smallRequest
}

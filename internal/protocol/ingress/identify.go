package ingress

import (
	"fmt"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// retiredKey is the only answer that such a key gets, since it may have leaked and IDs can be guessed.
var retiredKey = invalid(api.RetiredKey, "key_version",
	"this key has been retired or revoked; an earlier attempt may have committed, so send the same ID under the gateway's newest key")

var keysSuspended = api.Result{
	Outcome: api.Refused, Reason: state.ErrKeysSuspended.Reason, RetryAfterMS: state.ErrKeysSuspended.RetryAfterMS, Message: state.ErrKeysSuspended.Message,
}

// identify checks each write's form and finds its gateway and key.
func (in *Ingress) identify(s *scratch, writes []api.Write, results []api.Result) {
	refreshed, current := false, false
	for i := range writes {
		w := &writes[i]
		if !wellFormed(w, &results[i]) {
			continue
		}
		version := max(w.KeyVersion, 1)
		g := in.State.Gateways.ByName(w.Gateway)
		if (g == nil || g.Key(version) == nil) && !refreshed && !in.State.Cluster().GetKeysSuspended() {
			refreshed, current = true, in.Refresh()
			g = in.State.Gateways.ByName(w.Gateway)
		}
		switch {
		case in.State.Cluster().GetKeysSuspended():
			results[i] = keysSuspended
		case g != nil && version <= g.Retired:
			results[i] = retiredKey
		case w.Void && in.State.Level() < record.Level4:
			results[i] = flow.Refusal(api.UpgradeNeeded)
			results[i].Message = "the log takes no voids until its upgrade to release 0.5.0 is complete"
		case g != nil && g.Key(version) != nil:
			r := record.Record{
				Key: record.Key{Gateway: g.Number, ID: w.ID}, KeyVersion: version, Void: w.Void,
				Signature: w.Signature, Payload: w.Payload,
			}
			s.candidates = append(s.candidates, candidate{at: i, gateway: g, record: r, size: r.Size(), charge: weighted(r.Size(), g)})
		case !current:
			results[i] = flow.Refusal(api.CatchingUp)
			in.mu.Lock()
			results[i].Scope = in.refusalScope
			in.mu.Unlock()
		case g == nil:
			results[i] = invalid(api.UnknownGateway, "gateway", "no gateway of this name is registered")
		default:
			results[i] = invalid(api.UnknownKey, "key_version", fmt.Sprintf("the gateway's newest key is version %d", g.Versions()))
		}
	}
}

// Registered is service.Service's.
func (in *Ingress) Registered(w *api.Write) bool {
	g := in.State.Gateways.ByName(w.Gateway)
	return g != nil && g.Key(max(w.KeyVersion, 1)) != nil
}

func wellFormed(w *api.Write, result *api.Result) bool {
	switch {
	case !api.ValidName(w.Gateway):
		*result = invalid(api.Malformed, "gateway", "must be "+api.NameRule)
	case w.ID == api.ID{}:
		*result = invalid(api.Malformed, "id", "must be a UUID other than all zeros")
	case w.Void && len(w.Payload) > 0:
		*result = invalid(api.Malformed, "payload", "must be empty in a void")
	case len(w.Payload) > api.MaxPayloadBytes:
		*result = invalid(api.TooLarge, "payload", fmt.Sprintf("is %d bytes, and the limit is %d", len(w.Payload), api.MaxPayloadBytes))
	case len(w.Signature) == 0:
		*result = invalid(api.BadSignature, "signature", "is missing")
	case len(w.Signature) != api.SignatureBytes:
		*result = invalid(api.BadSignature, "signature", fmt.Sprintf("is %d bytes, and must be %d", len(w.Signature), api.SignatureBytes))
	default:
		return true
	}
	return false
}

package ingress

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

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

// findAfresh follows a find that did not know all. It calls a gateway or key
// unknown, or the level too low, only once the state has been shown to be current.
func (in *Ingress) findAfresh(s *scratch) {
	if s.OnWait != nil {
		s.OnWait()
	}
	if current := in.Refresh(); in.find(s, current) || current {
		return
	}
	unsure := flow.Refusal(api.CatchingUp)
	in.steps.Do(func() { unsure.Scope = in.refusalScope })
	for i := range s.Results {
		if needsCurrentState(s.Results[i]) {
			s.Results[i] = unsure
		}
	}
}

// needsCurrentState takes what find has made of a write.
func needsCurrentState(r api.Result) bool {
	return r.Reason == api.UnknownGateway || r.Reason == api.UnknownKey || r.Reason == api.UpgradeNeeded
}

// find checks each write's form, and finds its gateway and key in the state as
// it is. It reports whether that knows every gateway, key and kind of write.
func (in *Ingress) find(s *scratch, current bool) (allKnown bool) {
	s.findNames(in.State.Gateways.View())
	cluster := in.State.Cluster()
	suspended, takesVoids := cluster.GetKeysSuspended(), cluster.Level() >= record.Level4
	clear(s.Results)
	s.candidates, allKnown = s.candidates[:0], true
	run := 0
	for i := range s.Writes {
		w, result := &s.Writes[i], &s.Results[i]
		if w.Gateway != s.names[run] {
			run++
		}
		number, version := s.numbers[run], keyVersion(w)
		g := s.gateways.Brief(number)
		if current && version > uint32(g.Versions) {
			version = cmp.Or(state.Renumbered(cluster, version, uint32(g.Versions), uint32(g.Retired)), version)
		}
		switch {
		case number == 0 && !api.ValidName(w.Gateway):
			*result = invalid(api.Malformed, "gateway", "must be "+api.NameRule)
		case !wellFormed(w, result):
		case suspended:
			*result = keysSuspended
		case version <= uint32(g.Retired):
			*result = retiredKey
		case w.Void && !takesVoids:
			*result, allKnown = flow.Refusal(api.UpgradeNeeded), false
			result.Message = "the log takes no voids until its upgrade to release 0.5.0 is complete"
		case version <= uint32(g.Versions):
			c := candidate{at: int32(i), gateway: number, weight: g.Weight}
			c.useKey(version, w)
			s.candidates = append(s.candidates, c)
		case number == 0:
			*result, allKnown = invalid(api.UnknownGateway, "gateway", "no gateway of this name is registered"), false
		default:
			*result, allKnown = unknownKey(g), false
		}
	}
	return allKnown
}

func (c *candidate) useKey(version uint32, w *api.Write) {
	head := record.Head{Key: record.Key{Gateway: c.gateway}, KeyVersion: version, PayloadBytes: uint32(len(w.Payload)), Void: w.Void}
	size := head.Size()
	c.keyVersion, c.size, c.charge = version, int32(size), float32(size)/c.weight
}

func unknownKey(g state.Brief) api.Result {
	return invalid(api.UnknownKey, "key_version", fmt.Sprintf("the gateway's newest key is version %d", g.Versions))
}

// findNames looks all the names up together, and so waits for memory only a few times.
func (s *scratch) findNames(gateways *state.Registry) {
	s.gateways, s.names = gateways, s.names[:0]
	for i := range s.Writes {
		if name := s.Writes[i].Gateway; i == 0 || name != s.names[len(s.names)-1] {
			s.names = append(s.names, name)
		}
	}
	s.numbers = slices.Grow(s.numbers[:0], len(s.names))[:len(s.names)]
	gateways.Numbers(s.names, s.numbers)
	var fetched uint16
	for _, number := range s.numbers {
		fetched += gateways.Brief(number).Versions
	}
	runtime.KeepAlive(fetched)
}

func keyVersion(w *api.Write) uint32 { return max(w.KeyVersion, 1) }

// Registered is service.Service's.
func (in *Ingress) Registered(w *api.Write) bool {
	gateways := in.State.Gateways.View()
	return keyVersion(w) <= uint32(gateways.Brief(gateways.Number(w.Gateway)).Versions)
}

func wellFormed(w *api.Write, result *api.Result) bool {
	switch {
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

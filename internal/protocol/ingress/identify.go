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
// unknown only once the state has been shown to be current.
func (in *Ingress) findAfresh(s *scratch) {
	if s.OnWait != nil {
		s.OnWait()
	}
	if current := in.Refresh(); in.find(s, current) || current {
		return
	}
	unsure := flow.Refusal(api.CatchingUp)
	in.step(func() { unsure.Scope = in.refusalScope })
	for i := range s.Results {
		if needsCurrentState(s.Results[i]) {
			s.Results[i] = unsure
		}
	}
}

// needsCurrentState takes what find has made of a write.
func needsCurrentState(r api.Result) bool {
	return r.Reason == api.UnknownGateway || r.Reason == api.UnknownKey || r.Reason == api.Rejected || r.Reason == api.Unbundle
}

// find makes the candidates. It checks their form, and finds their gateways and keys in the
// state as it is. It reports whether that knows every gateway and key.
func (in *Ingress) find(s *scratch, current bool) (allKnown bool) {
	clear(s.Results)
	s.divide()
	s.findNames(in.State.Gateways.View())
	cluster := in.State.Cluster()
	suspended := cluster.GetKeysSuspended()
	allKnown = true
	var result api.Result
	s.keep(func(c *candidate) bool {
		w := &s.Writes[c.at]
		number, version := s.numbers[c.gateway], keyVersion(w)
		g := s.gateways.Brief(number)
		if current && version > uint32(g.Versions) {
			version = cmp.Or(state.Renumbered(cluster, version, uint32(g.Versions), uint32(g.Retired)), version)
		}
		switch {
		case number == 0 && !api.ValidName(w.Gateway):
			result = invalid(api.Malformed, "gateway", "must be "+api.NameRule)
		case !wellFormed(w, &result):
		case isBundle(w) && !bundleWellFormed(s.writes(c.places), &result):
		case suspended:
			result = keysSuspended
		case version <= uint32(g.Retired):
			result = retiredKey
		case number == 0:
			result, allKnown = invalid(api.UnknownGateway, "gateway", "no gateway of this name is registered"), false
		case version > uint32(g.Versions):
			result, allKnown = unknownKey(g), false
		case misspells(w, number, s.gateways):
			result, allKnown = otherSpelling(w, s.gateways.Spelling(number)), false
		case isBundle(w) && !s.gateways.AllowsBundles(number):
			result, allKnown = bundlesNotAllowed(w), false
		default:
			c.gateway, c.weight = number, g.Weight
			c.useKey(version, s.writes(c.places))
			return true
		}
		s.ruleOut(c, &result)
		return false
	})
	return allKnown
}

// divide makes a candidate of the writes under each signature. Its gateway is, for now, an index of the names.
func (s *scratch) divide() {
	s.names, s.candidates, s.ruledOut, s.oneEpoch = s.names[:0], s.candidates[:0], s.ruledOut[:0], true
	for at := 0; at < len(s.Writes); {
		w, count := &s.Writes[at], 1
		if isBundle(w) {
			count, _ = api.SignedTogether(s.Writes[at:]) // find asks for the cause
		}
		if len(s.names) == 0 || w.Gateway != s.names[len(s.names)-1] {
			s.names = append(s.names, w.Gateway)
		}
		s.oneEpoch = s.oneEpoch && w.Epoch == s.Writes[0].Epoch
		s.candidates = append(s.candidates, candidate{places: places{int32(at), int32(count)}, gateway: uint32(len(s.names) - 1)})
		at += count
	}
}

func (c *candidate) useKey(version uint32, writes []api.Write) {
	size := 0
	for i := range writes {
		head := record.Head{Key: record.Key{Gateway: c.gateway}, KeyVersion: version, PayloadBytes: uint32(len(writes[i].Payload)), Void: writes[i].Void}
		size += head.Size()
	}
	c.keyVersion, c.size, c.charge = version, int32(size), float32(size)/c.weight
}

func unknownKey(g state.Brief) api.Result {
	return invalid(api.UnknownKey, "key_version", fmt.Sprintf("the gateway's newest key is version %d", g.Versions))
}

// findNames looks all the names up together, and so waits for memory only a few times.
func (s *scratch) findNames(gateways *state.Registry) {
	s.gateways = gateways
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
	case !contentWellFormed(w, result):
	case len(w.Signature) == 0:
		*result = invalid(api.BadSignature, "signature", "is missing")
	case len(w.Signature) != api.SignatureBytes:
		*result = invalid(api.BadSignature, "signature", fmt.Sprintf("is %d bytes, and must be %d", len(w.Signature), api.SignatureBytes))
	default:
		return true
	}
	return false
}

func contentWellFormed(w *api.Write, result *api.Result) bool {
	switch {
	case w.ID == api.ID{}:
		*result = invalid(api.Malformed, "id", "must be a UUID other than all zeros")
	case w.Void && len(w.Payload) > 0:
		*result = invalid(api.Malformed, "payload", "must be empty in a void")
	case len(w.Payload) > api.MaxPayloadBytes:
		*result = invalid(api.TooLarge, "payload", fmt.Sprintf("is %d bytes, and the limit is %d", len(w.Payload), api.MaxPayloadBytes))
	default:
		return true
	}
	return false
}

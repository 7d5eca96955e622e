package ingress

import (
	"slices"
	"sync"
	"time"

	"github.com/weirlog/weir/api"
)

// busyWait is the hint for a write that there was no time to check.
const busyWait = 100 * time.Millisecond

var signedPool = sync.Pool{New: func() any { return new([]byte) }}

// verify drops the candidates whose signatures are wrong. It returns false if
// the cores are too busy to check any.
func (in *Ingress) verify(s *scratch, results []api.Result) bool {
	cluster := in.State.Cluster()
	log, scheme := api.LogID(cluster.LogId), api.Scheme(cluster.Signatures)
	if scheme == api.Synthetic { // too cheap to be worth a turn
		for i := range s.candidates {
			s.candidates[i].verify(log, scheme, results)
		}
	} else if !in.RunChecks(len(s.candidates), func(i int) { s.candidates[i].verify(log, scheme, results) }) {
		return false
	}
	s.candidates = slices.DeleteFunc(s.candidates, func(c candidate) bool { return results[c.at].Outcome == api.Invalid })
	return true
}

func (c *candidate) verify(log api.LogID, scheme api.Scheme, results []api.Result) {
	signed := signedPool.Get().(*[]byte)
	defer signedPool.Put(signed)
	*signed = api.AppendSigned((*signed)[:0], log, c.gateway.Name, c.record.ID, c.record.Payload)
	if !api.Verify(scheme, c.gateway.Key(c.record.KeyVersion), *signed, c.record.Signature) {
		results[c.at] = invalid(api.BadSignature, "signature",
			"does not match this log's identity, the gateway, the ID and the payload under that key version")
	}
}

// refuseUnchecked drops every candidate. They may be forged, so they are no demand.
func (in *Ingress) refuseUnchecked(s *scratch, results []api.Result) {
	for _, c := range s.candidates {
		results[c.at] = refusal(api.OverCapacity, in.gate.Jitter(busyWait), in.gate.Pace(weighted(c.size, c.gateway)))
	}
	s.candidates = s.candidates[:0]
}

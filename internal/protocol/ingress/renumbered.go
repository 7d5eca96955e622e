package ingress

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/signature"
)

// A secondTry is for a write whose version another live key may once have had.
type secondTry struct {
	verification int
	version      uint32
	request      *scratch
	candidate    *candidate
}

// noteRenumbered takes the candidate of the next verification.
func (v *verifications) noteRenumbered(cluster *wire.Cluster, s *scratch, c *candidate) {
	if c.keyVersion == 1 {
		return
	}
	g := s.gateways.Brief(c.gateway)
	if version := state.Renumbered(cluster, c.keyVersion, uint32(g.Versions), uint32(g.Retired)); version != 0 {
		v.renumbered = append(v.renumbered, secondTry{len(v.each), version, s, c})
	}
}

// tryRenumbered makes the second tries of any that failed among so many verifications, which have just been checked.
func (in *Ingress) tryRenumbered(v *verifications, count int, hasTurn bool) {
	var tries []secondTry
	var again []signature.Verification
	for v.checked += count; len(v.renumbered) > 0 && v.renumbered[0].verification < v.checked; v.renumbered = v.renumbered[1:] {
		try := v.renumbered[0]
		if second := v.each[try.verification]; !second.Genuine {
			second.Key = try.request.gateways.Key(try.candidate.gateway, try.version)
			tries, again = append(tries, try), append(again, second)
		}
	}
	if len(tries) == 0 {
		return
	}
	in.checkOnce(v, again, hasTurn)
	for i, try := range tries {
		if again[i].Genuine {
			v.each[try.verification].Genuine = true
			try.candidate.useKey(try.version, try.request.writes(try.candidate.places))
		}
	}
}

func notGenuine(w *api.Write, g state.Brief) api.Result {
	if keyVersion(w) > uint32(g.Versions) {
		return unknownKey(g)
	}
	return badSignature
}

package state

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

const maxKeyVersions = 256

func (s *State) addGateways(requested []api.NewGateway) (api.CommandResult, error) {
	if s.Level() < record.Level6 {
		return s.register(requested, math.MaxInt)
	}
	return s.register(requested, ids.MaxGateways)
}

func (s *State) register(requested []api.NewGateway, most int) (api.CommandResult, error) {
	var added []Gateway
	keys := make(map[string][]byte, len(requested))
	for _, r := range requested {
		key, known := keys[r.Name]
		if g := s.Gateways.ByName(r.Name); g != nil {
			// At level 1 it was skipped, and the rest of the command took effect.
			if g.Retired > 0 && bytes.Equal(g.Key(1)[:], r.PublicKey) && s.Level() >= record.Level2 {
				return reject("gateway %q has been revoked, or has retired its first key; rotate it instead", r.Name)
			}
			key, known = g.Key(1)[:], true
		}
		if known && !bytes.Equal(key, r.PublicKey) {
			return reject("gateway %q already has another first key; rotate it instead", r.Name)
		}
		if known {
			continue
		}
		if s.Gateways.Count()+len(added) >= most {
			return reject("a log can have at most %d gateways, counting revoked ones", most)
		}
		if r.Weight == 0 {
			r.Weight = 1
		}
		keys[r.Name] = r.PublicKey
		number := uint32(s.Gateways.Count() + len(added) + 1)
		added = append(added, Gateway{Name: r.Name, Number: number, Weight: r.Weight, keys: r.PublicKey})
	}
	s.Gateways.put(s.index, added...)
	return done("added %d gateways; %d were already registered", len(added), len(requested)-len(added))
}

// changeGateway runs change on a copy of a gateway, and stores it unless that fails.
func (s *State) changeGateway(name string, change func(*Gateway) (api.CommandResult, error)) (api.CommandResult, error) {
	current := s.Gateways.ByName(name)
	if current == nil {
		return reject("no gateway is named %q", name)
	}
	changed := *current
	result, err := change(&changed)
	if err != nil {
		return result, err
	}
	if changed.Retired != current.Retired || changed.Versions() != current.Versions() {
		s.rekeyed = s.index
	}
	s.Gateways.put(s.index, changed)
	return result, nil
}

func (g *Gateway) rotate(r *api.RotateGateway) (api.CommandResult, error) {
	repeated := g.Retired < g.Versions() && bytes.Equal(g.Key(g.Versions())[:], r.PublicKey)
	if !repeated {
		// The version is not signed, so an old signature would pass under the new one.
		for key := range slices.Chunk(g.keys, api.KeyBytes) {
			if bytes.Equal(key, r.PublicKey) {
				return reject("gateway %q has had this key before; make a new one", g.Name)
			}
		}
		if g.Versions() == maxKeyVersions {
			return reject("gateway %q has had %d keys, which is the limit", g.Name, maxKeyVersions)
		}
		g.keys = slices.Concat(g.keys, r.PublicKey)
	}
	if !r.KeepOld {
		g.Retired = g.Versions() - 1
	}
	message := fmt.Sprintf("gateway %s signs with key version %d", g.Name, g.Versions())
	return api.CommandResult{Message: message, KeyVersion: g.Versions()}, nil
}

func (g *Gateway) retireOldKeys() (api.CommandResult, error) {
	g.Retired = max(g.Retired, g.Versions()-1)
	return done("gateway %s has no key older than version %d", g.Name, g.Versions())
}

func (g *Gateway) revoke() (api.CommandResult, error) {
	g.Retired = g.Versions()
	return done("gateway %s is revoked", g.Name)
}

// Retires names the gateway that a command may take a key from, if any.
func Retires(c *api.Command) string {
	switch {
	case c.RotateGateway != nil && !c.RotateGateway.KeepOld:
		return c.RotateGateway.Name
	case c.RetireKeys != nil:
		return c.RetireKeys.Name
	case c.RevokeGateway != nil:
		return c.RevokeGateway.Name
	}
	return ""
}

func (s *State) setSpelling(c *api.SetSpelling, unixMilli int64) (api.CommandResult, error) {
	return s.changeGateway(c.Name, func(g *Gateway) (api.CommandResult, error) {
		if g.Spelling != c.Spelling {
			g.Spelling, g.SpelledAt = c.Spelling, max(g.SpelledAt, unixMilli)
		}
		return done("gateway %s has the spelling %s", g.Name, g.Spelling.Spelling())
	})
}

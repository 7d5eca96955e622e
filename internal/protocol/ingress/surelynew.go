package ingress

import (
	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// areSurelyNew returns the group's own memory.
func (in *Ingress) areSurelyNew(g *group, s *scratch, candidates []candidate) []bool {
	g.keys = s.appendKeys(g.keys[:0], candidates)
	in.askIndex(g)
	level := in.State.Level()
	for i := range g.keys {
		g.isNew[i] = g.isNew[i] && !mayBeForgotten(g.keys[i].Key, s.gateways, level)
	}
	return g.isNew
}

// mayBeForgotten reports whether an ID that the index lacks could still be that of a trimmed record.
func mayBeForgotten(key record.Key, gateways *state.Registry, level record.Level) bool {
	if limit := gateways.IDLimit(key.Gateway); limit != (api.ID{}) && ids.UnderLimit(key, string(limit[:])) {
		return true
	}
	return level >= record.Level4 && api.IsRawHash(key.ID)
}

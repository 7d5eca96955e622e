package ingress

import (
	"slices"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/flow"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// Records carry their signatures, so only a new commit proves who sent a write. All
// else goes to the gateway's account for repeats, which refuses no write that is surely new.

// repeatsMemory is how long after the last repeat every write's ID is looked at before it is judged.
const repeatsMemory = 10 * time.Second

// charge takes a write that has been settled.
func (in *Ingress) charge(now time.Time, w *slot, verdict wire.Receipt_Verdict, position uint64) {
	switch verdict {
	case wire.Receipt_COMMITTED:
		if in.behind || in.charged.addEarly(now, position) {
			in.gate.Charge(w.gateway, w.charge)
		}
	case wire.Receipt_OUT_OF_ORDER: // it is so only because another was refused
	case wire.Receipt_NO_ROOM, wire.Receipt_NOT_PROPOSED:
		in.gate.Charge(w.account(), w.charge)
	default:
		in.repeatedAt = now
		in.gate.Charge(flow.Repeats(w.gateway), w.charge)
	}
}

func accountOf(gateway uint32, repeat bool) uint32 {
	if repeat {
		return flow.Repeats(gateway)
	}
	return gateway
}

func (c *candidate) account() uint32 { return accountOf(c.gateway, c.repeat) }
func (w *slot) account() uint32      { return accountOf(w.gateway, w.repeat) }

// flagRepeats flags the candidates that may not be new. An ordered request is new if any of it is, so
// that a gateway can send again what it is unsure of, ahead of new writes. It runs between steps.
func (in *Ingress) flagRepeats(g *group, s *scratch) {
	if len(s.candidates) == 0 || !in.repeatsLately.Load() {
		return
	}
	isNew := in.areSurelyNew(g, s, s.candidates)
	allAsNew := s.Order != nil && slices.Contains(isNew, true)
	for i := range s.candidates {
		s.candidates[i].repeat = !allAsNew && !isNew[i]
	}
}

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

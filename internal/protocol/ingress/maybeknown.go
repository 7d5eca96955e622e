package ingress

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
	"github.com/weirlog/weir/internal/storage/record"
)

// indexAnswer is what this validator's index has said of a candidate's first ID. It is asked once at most, between steps.
// That ID speaks for a bundle, since one that has committed has done so whole.
type indexAnswer uint8

const (
	notAsked indexAnswer = iota
	absent
	maybePresent
)

func (a indexAnswer) maybeKnown() bool { return a == maybePresent }

func (s *scratch) firstKey(c *candidate) record.Key {
	return record.Key{Gateway: c.gateway, ID: s.Writes[c.at].ID}
}

// askIndex fills in the answers that some of a request's candidates lack.
func (in *Ingress) askIndex(g *group, s *scratch, candidates []candidate) {
	g.keys = g.keys[:0]
	for i := range candidates {
		if c := &candidates[i]; c.index == notAsked {
			g.keys = append(g.keys, record.Head{Key: s.firstKey(c)})
		}
	}
	if len(g.keys) == 0 {
		return
	}
	g.isNew = slices.Grow(g.isNew[:0], len(g.keys))[:len(g.keys)]
	in.AreNew(g.keys, g.isNew)
	for i, isNew := 0, g.isNew; i < len(candidates); i++ {
		if c := &candidates[i]; c.index == notAsked {
			if c.index = maybePresent; isNew[0] {
				c.index = absent
			}
			isNew = isNew[1:]
		}
	}
}

// flagMaybeKnown lets an ingress that packs send the writes that may be known in Forwards of their own. One write that has to
// wait at the leader, or is dropped there, has its whole Forward unpacked and packed again. A wrong guess costs only time.
func (in *Ingress) flagMaybeKnown(g *group, s *scratch) {
	switch {
	case !in.packsLately.Load():
	case s.Order != nil: // what has committed of it is a prefix
		in.askIndex(g, s, s.candidates[:min(1, len(s.candidates))])
	default:
		in.askIndex(g, s, s.candidates)
	}
}

// isSurelyNew takes a candidate that has its answer. An ID that the index lacks could still be that of a trimmed or a lost record.
func (s *scratch) isSurelyNew(c *candidate, lost *wire.LostIDs) bool {
	key, limit := s.firstKey(c), s.gateways.IDLimit(c.gateway)
	mayBeForgotten := limit != (api.ID{}) && ids.UnderLimit(key, string(limit[:])) || api.IsRawHash(key.ID)
	return c.index == absent && !mayBeForgotten && !state.MayBeLost(lost, key)
}

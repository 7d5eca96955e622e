package ingress

import (
	"encoding/binary"
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// One write that has to wait at the leader, or is dropped there, has its whole Forward unpacked and packed again.
// So an ingress that packs sends those which it can foresee in Forwards of their own. A wrong guess costs only time.

// flagMaybeKnown flags the candidates that this validator's index may know. It runs between steps.
func (in *Ingress) flagMaybeKnown(g *group) {
	if !in.packsLately.Load() {
		return
	}
	g.keys = g.keys[:0]
	for i := range g.requests {
		s := &g.requests[i]
		g.keys = s.appendKeys(g.keys, s.mayRepeat())
	}
	in.askIndex(g)
	isNew := g.isNew
	for i := range g.requests {
		candidates := g.requests[i].mayRepeat()
		for j := range candidates {
			candidates[j].maybeKnown = !isNew[j]
		}
		isNew = isNew[len(candidates):]
	}
}

func (s *scratch) appendKeys(keys []record.Head, candidates []candidate) []record.Head {
	for _, c := range candidates {
		keys = append(keys, record.Head{Key: record.Key{Gateway: c.gateway, ID: s.Writes[c.at].ID}})
	}
	return keys
}

// askIndex fills in the group's isNew for its keys.
func (in *Ingress) askIndex(g *group) {
	g.isNew = slices.Grow(g.isNew[:0], len(g.keys))[:len(g.keys)]
	in.AreNew(g.keys, g.isNew)
}

// mayRepeat is only the first candidate of an ordered request, since what has committed of one is a prefix.
func (s *scratch) mayRepeat() []candidate {
	if s.Order != nil {
		return s.candidates[:min(1, len(s.candidates))]
	}
	return s.candidates
}

// chainEnds remembers, by their hashes, the places in sequences at which recent requests have ended here.
type chainEnds [1 << 14]uint64

func (e *chainEnds) find(order *api.Order, beyond int) (slot *uint64, hash uint64) {
	const odd = 0x9e3779b97f4a7c15
	hash = binary.LittleEndian.Uint64(order.Sequence[:])*odd ^ binary.BigEndian.Uint64(order.Sequence[8:])
	hash = (hash + uint64(order.Offset) + uint64(beyond)) * odd
	return &e[hash>>32%uint64(len(e))], hash
}

func (e *chainEnds) note(order *api.Order, accepted int) {
	slot, hash := e.find(order, accepted)
	*slot = hash
}

// mayBeEarly reports whether a request follows one that another validator may have yet to forward.
func (e *chainEnds) mayBeEarly(order *api.Order) bool {
	slot, hash := e.find(order, 0)
	return order.Offset > 0 && *slot != hash
}

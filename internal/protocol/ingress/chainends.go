package ingress

import (
	"encoding/binary"

	"github.com/weirlog/weir/api"
)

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

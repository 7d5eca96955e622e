package load

import "github.com/weirlog/weir/internal/network/writepb"

// encoder turns requests into messages.
type encoder struct{ signer signer }

// encode signs a request, and returns it for writepb.RawCodec.
func (e *encoder) encode(r *request, tag uint64) *[]byte {
	const framingBytes = 128 // around a payload and a group's name
	message := writepb.Messages.Get(len(r.writes) * (int(r.group.MeanPayloadBytes()) + len(r.group.Name) + framingBytes))
	*message = writepb.AppendHead((*message)[:0], writepb.Head{Tag: tag, Order: r.link.Order, Ordered: r.ordered()})
	r.prefetchHistories()
	for i := range r.writes {
		*message = writepb.AppendWrite(*message, e.signer.sign(r, i))
	}
	return message
}

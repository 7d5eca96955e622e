package sequencer

import (
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// sift has the last word on an entry's writes, just before they take their places. It reports whether it has dropped any.
func (s *Sequencer) sift(p *packing) bool {
	runs, before := p.runs, len(p.dropped)
	p.runs = make([]*run, 0, len(runs))
	for _, r := range runs {
		s.siftRun(p, r)
	}
	return len(p.dropped) > before
}

func (s *Sequencer) siftRun(p *packing, r *run) {
	switch verdict := s.judge(r); {
	case verdict == wire.Receipt_COMMITTED:
		p.runs = append(p.runs, r)
	case !r.isUnit() && r.session.open():
		for _, w := range r.split() {
			s.siftRun(p, w)
		}
	default:
		r.breakOrder()
		r.refuse(verdict)
		p.dropped, p.recordBytes = append(p.dropped, r), p.recordBytes-r.sizes.bytes
	}
}

// judge returns why one of some writes with new IDs may not take the next places in the log.
// If all may, the verdict is the one that they will have earned once their entry commits.
func (s *Sequencer) judge(r *run) wire.Receipt_Verdict {
	if !r.session.open() {
		return wire.Receipt_NOT_PROPOSED
	}
	if s.State.Cluster().GetKeysSuspended() { // which its ingress may have yet to learn
		return wire.Receipt_NOT_CHECKED
	}
	gateways, checkedBy := s.State.Gateways.View(), r.message.GetGatewaysVersion()
	if r.isUnit() || gateways != r.gateways || checkedBy < gateways.Version() || len(s.keyChanges) > 0 {
		for _, h := range r.heads() {
			// Only the ingress hears which spelling a write's outbox takes.
			if len(s.keyChanges) > 0 && s.keyChanges[gateways.Name(h.Gateway)] != 0 || gateways.MayHaveRespelled(h.Gateway, checkedBy) {
				return wire.Receipt_NOT_CHECKED
			}
			if verdict := keyVerdict(&h, gateways); verdict != wire.Receipt_COMMITTED {
				return verdict
			}
		}
	}
	if r.chain != nil && r.endOffset()-1 > r.chain.sequence.brokenAt {
		return wire.Receipt_OUT_OF_ORDER
	}
	if s.anyLate(r) {
		return wire.Receipt_LATE
	}
	return wire.Receipt_COMMITTED
}

func keyVerdict(h *record.Head, gateways *state.Registry) wire.Receipt_Verdict {
	switch g := gateways.Brief(h.Gateway); {
	case h.KeyVersion == 0 || h.KeyVersion > uint32(g.Versions):
		return wire.Receipt_NOT_CHECKED
	case h.KeyVersion <= uint32(g.Retired):
		return wire.Receipt_RETIRED_KEY
	case h.Bundled() && !gateways.AllowsBundles(h.Gateway): // which its ingress has yet to learn
		return wire.Receipt_NOT_CHECKED
	}
	return wire.Receipt_COMMITTED
}

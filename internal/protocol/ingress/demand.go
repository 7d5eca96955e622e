package ingress

import "github.com/weirlog/weir/internal/protocol/flow"

// refusedOffer is a refused write that has yet to count as demand.
type refusedOffer struct {
	offer flow.Offer
	size  int
}

func (s *scratch) noteRefused(c *candidate) {
	if last := len(s.refused) - 1; last >= 0 && s.refused[last].offer == c.offer {
		s.refused[last].size += int(c.size)
		return
	}
	s.refused = append(s.refused, refusedOffer{c.offer, int(c.size)})
}

// reportRefused counts a request's refused writes as demand. They may not have
// been verified, so they count only as far as the writes around them were genuine:
// forgeries would otherwise drive the fair rate down.
func (in *Ingress) reportRefused(s *scratch, genuine float64) {
	if in.session == nil {
		return
	}
	if s.accepted == 0 {
		in.session.demand.RefusedRequests++
	}
	for _, r := range s.refused {
		in.session.demand.Refuse(r.offer, int(genuine*float64(r.size)))
	}
}

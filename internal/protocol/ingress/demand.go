package ingress

import "github.com/weirlog/weir/api"

// refusal is a refused candidate that has yet to be counted. It is demand if it was refused for the load.
type refusal struct {
	candidate
	isDemand bool
}

func (s *scratch) refuseWith(c *candidate, result *api.Result, isDemand bool) {
	s.ruleOut(c, result)
	s.refused = append(s.refused, refusal{*c, isDemand})
}

// countRefused takes a request's refusals, in its last step. They may not have been verified, so they are demand
// only as far as the writes around them were genuine: forgeries would otherwise drive the fair rate down.
func (in *Ingress) countRefused(s *scratch, genuine float64) {
	for i := range s.refused {
		in.countRefusal(&s.refused[i].candidate, s)
	}
	if in.session == nil {
		return
	}
	if s.accepted == 0 {
		in.session.demand.RefusedRequests++
	}
	for i := range s.refused {
		if r := &s.refused[i]; r.isDemand {
			in.session.demand.Refuse(r.offer, int(genuine*float64(r.size)))
		}
	}
}

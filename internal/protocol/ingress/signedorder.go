package ingress

import "cmp"

// misplaced is no final answer, since the gateway's writes may be sound.
var misplaced = unbundle("the request's order is not the one that was signed; a proxy may have changed it")

// screenSignedOrder rules out a bundle that was signed for another place, and any other write of a signed sequence.
// Without the second rule, a replayed record could stand in for the writes that a bundle must follow.
func (s *scratch) screenSignedOrder() {
	signed := s.Order.Signed()
	s.keep(func(c *candidate) bool {
		w := &s.Writes[c.at]
		inPlace := !signed && !w.Bundle.Seed.NamesPlace()
		if signed && isBundle(w) {
			order := *s.Order
			order.Epoch = cmp.Or(order.Epoch, w.Epoch) // an edge joins the two
			inPlace = w.Bundle.Seed == order.SeedAt(int(c.at))
		}
		if !inPlace {
			s.ruleOut(c, &misplaced)
		}
		return inPlace
	})
}

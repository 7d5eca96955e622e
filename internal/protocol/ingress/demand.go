package ingress

// demand is bytes of writes, and the part of them that heavy gateways sent.
type demand struct{ bytes, heavy int64 }

// addDemand counts a write that is within its share as demand.
func (in *Ingress) addDemand(d *demand, c *candidate) {
	if c.overShare {
		return
	}
	d.bytes += int64(c.size)
	if in.gate.Heavy(c.gateway.Number) {
		d.heavy += int64(c.size)
	}
}

// reportStarved counts a request's starved writes as demand. They may not have
// been verified, so they count only as far as the writes around them were genuine:
// forgeries would otherwise drive the fair rate down.
func (in *Ingress) reportStarved(d demand, genuine float64) {
	if s := in.session; s != nil {
		bytes := int64(genuine * float64(d.bytes))
		s.starved += bytes
		s.wanted.bytes += bytes
		s.wanted.heavy += int64(genuine * float64(d.heavy))
	}
}

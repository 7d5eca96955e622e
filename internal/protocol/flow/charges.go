package flow

import "runtime"

// Charge is the arguments of one Gate.Charge, and of the SetWeight before it.
type Charge struct {
	Gateway        uint32
	Amount, Weight float32
}

// ChargeAll is Charge for a batch. Few of its buckets are in the processor's cache, and
// a loop that only reads them fetches many at once.
func (g *Gate) ChargeAll(charges []Charge) {
	var fetched float32
	for _, c := range charges {
		fetched += g.bucket(c.Gateway).use
	}
	runtime.KeepAlive(fetched)
	for _, c := range charges {
		g.SetWeight(c.Gateway, c.Weight)
		g.Charge(c.Gateway, c.Amount)
	}
}

package flow

// Repeats is a second bucket for each gateway, which takes its writes that may commit nothing new. Whoever has read a
// record can send it again, so those must not count against the gateway's new writes. They count against each other, on top of
// the gateway's own bucket. So no write is judged by less than the gateway has committed, and a flooder gains nothing by passing for a repeat.
type Repeats struct{ gate *Gate }

// NewRepeats goes by a gate's clock and figures.
func NewRepeats(g *Gate) Repeats { return Repeats{g} }

func (r Repeats) bucket(gateway uint32) *bucket {
	first, store := r.gate.bucket(gateway), r.gate.buckets
	store.mu.Lock()
	defer store.mu.Unlock()
	b := store.repeats[gateway]
	if b == nil {
		b = new(bucket)
		store.repeats[gateway] = b
	}
	b.perByte = first.perByte
	r.gate.catchUpWith(b)
	return b
}

// Judge is the Gate's, for the sum of both buckets.
func (r Repeats) Judge(gateway uint32, ahead, amount float64, room *Room) Offer {
	g := r.gate
	sum, repeats := g.bucket(gateway), r.bucket(gateway)
	for _, b := range [...]*bucket{sum, repeats} {
		g.fade(b)
		g.capDebt(b)
	}
	own := *sum
	if debt := repeats.emptyAt - g.clock; debt > 0 {
		sum.emptyAt, sum.chargedAt, sum.last = max(own.emptyAt, g.clock)+debt, g.clock, max(own.last, repeats.last)
	}
	sum.inFlight, sum.use, sum.paidAt = own.inFlight+repeats.inFlight, own.use+repeats.use, max(own.paidAt, repeats.paidAt)
	if g.stepsSince(repeats.aheadAt) < g.stepsSince(own.aheadAt) {
		sum.aheadAt = repeats.aheadAt
	}
	offer := g.Judge(gateway, ahead, amount, room)
	repeats.aheadAt, *sum = sum.aheadAt, own
	return offer
}

// Hold counts a write as in flight here, until Release.
func (r Repeats) Hold(gateway uint32, amount float32) { r.bucket(gateway).inFlight += amount }

// Release undoes Hold.
func (r Repeats) Release(gateway uint32, amount float32) {
	b := r.bucket(gateway)
	if b.inFlight -= amount; b.inFlight < amount/64 {
		b.inFlight = 0
	}
}

// Charge fills a gateway's second bucket for one write.
func (r Repeats) Charge(gateway uint32, amount float32) {
	r.gate.charge(r.bucket(gateway), amount, amount)
}

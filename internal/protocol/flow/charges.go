package flow

import "cmp"

// Charge is the arguments of one Gate.Charge, and of the SetWeight before it.
type Charge struct {
	Gateway        uint32
	Amount, Weight float32
}

// Charge fills a gateway's bucket for one write.
func (g *Gate) Charge(gateway uint32, amount float32) { g.charge(g.bucket(gateway), amount, amount) }

// ChargeRun is Charge for so many writes, of which only the total is known.
func (g *Gate) ChargeRun(gateway uint32, total float32, writes uint32) {
	g.charge(g.bucket(gateway), total, total/float32(max(writes, 1)))
}

// ChargeAll is Charge for a batch. A run of one gateway's ordinary writes costs little more than one.
// An amount of zero stands for a later record of a bundle, whose first has the whole charge.
func (g *Gate) ChargeAll(charges []Charge) {
	for i, c := range charges {
		if i == 0 || c.Gateway != charges[i-1].Gateway {
			g.Prefetch(c.Gateway)
		}
	}
	for i := 0; i < len(charges); {
		c := charges[i]
		b := g.bucket(c.Gateway)
		if b.perByte != 1/c.Weight {
			g.reweigh(b, c.Weight)
		}
		total, last, large := c.Amount, c.Amount, float32(largeWrite*g.usualWrite(b))
		for i++; i < len(charges) && charges[i].Gateway == c.Gateway && (last < large || charges[i].Amount == 0); i++ {
			total, last = total+charges[i].Amount, cmp.Or(charges[i].Amount, last)
		}
		g.charge(b, total, last)
	}
}

// charge takes writes of which only the last may be large.
func (g *Gate) charge(b *bucket, total, last float32) {
	g.fade(b)
	b.use += total
	if g.figures.FairRate > 0 {
		g.capDebt(b) // or a debt that the gateway has waited out at another ingress would be owed afresh here
		b.emptyAt = max(b.emptyAt, g.clock) + float64(total)
		b.paidAt = g.clock - max(g.savings(b)-float64(total), -savingsDebt*savedWrites*g.usualWrite(b))/lightRate
		if g.limiting && float64(b.last) >= largeWrite*g.usualWrite(b) {
			last = g.unforgiven(b, last)
		}
		b.chargedAt, b.last = g.clock, last
	}
}

// unforgiven is how far a charge after a large one lets a debt go beyond its cap. The cap has
// room for a usual write at each ingress, so what large ones take beyond that must add up.
func (g *Gate) unforgiven(b *bucket, amount float32) float32 {
	left := max(b.last-float32(g.clock-b.chargedAt), 0)
	if float64(amount) < largeWrite*g.usualWrite(b) {
		return max(amount, left)
	}
	return max(amount, left, min(left+amount-float32(g.usualWrite(b)), mostAtOnce*amount))
}

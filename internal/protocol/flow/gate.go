package flow

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"
)

// useStep is how often a gateway's use fades.
const useStep = 125 * time.Millisecond

// Gate applies the fair rate, the cut and credit at one ingress. Each gateway has a leaky
// bucket, filled by its commits anywhere in the cluster and by its writes in flight
// here. All buckets leak by one virtual clock, so idle ones cost nothing.
// Amounts are bytes divided by the gateway's weight.
type Gate struct {
	random  *rand.Rand
	figures Figures
	credit  Credit
	since   time.Time // when limiting began
	// sinceClock is the same on the virtual clock.
	sinceClock float64

	clock   float64
	clockAt time.Time
	step    uint32 // of useStep
	// buckets go by gateway number.
	buckets []bucket

	// coreWait is in horizons. It was last short at coresClearAt.
	coreWait     float64
	coresClearAt time.Time
	coresShortAt time.Time
	strainedAt   time.Time
	swamped      bool

	forCredit, forService returns
	outageBegan           time.Time // zero while there is none
}

type bucket struct {
	emptyAt   float64 // on the virtual clock
	chargedAt float64
	paidAt    float64 // when it would be empty if it leaked at the light rate
	inFlight  float32
	last      float32 // the latest charge and the excess of large ones before it, which may exceed the depth

	weight  float32
	use     float32 // faded over useMemory
	fadedAt uint32
}

// NewGate returns a gate that limits nobody.
func NewGate(random *rand.Rand) *Gate {
	return &Gate{random: random, figures: Figures{Horizon: DefaultTarget, WriteBytes: TypicalWrite}}
}

// Set takes the leader's latest figures and credit.
func (g *Gate) Set(now time.Time, figures Figures, credit Credit) {
	g.Advance(now)
	if !g.Limiting() {
		g.since, g.sinceClock = now, g.clock
	}
	g.figures, g.credit = figures, credit
}

// Advance leaks the buckets up to now.
func (g *Gate) Advance(now time.Time) {
	if elapsed := now.Sub(g.clockAt); elapsed > 0 {
		g.clock += g.figures.FairRate * elapsed.Seconds()
		g.clockAt = now
		g.step = uint32(now.UnixNano() / int64(useStep))
	}
}

// SetCoreWait takes how long requests are waiting for a core. After a long wait they are about to be
// given up, and only a prompt answer reaches their gateways, so most are refused whatever their rank.
// Not all are, or gateways that ignore hints could keep anything from committing.
func (g *Gate) SetCoreWait(now time.Time, wait time.Duration) {
	before := g.coreWait
	if g.coreWait = float64(wait) / float64(cmp.Or(g.figures.Horizon, DefaultTarget)); min(before, g.coreWait) <= slowedHorizons {
		g.coresClearAt = now
	}
	if min(before, g.coreWait) <= shortWaits/longestWaits {
		g.coresShortAt = now
	} else if now.Sub(g.coresShortAt).Seconds() > firstBurst {
		g.strainedAt = now
	}
	// Outside a rush, a burst or a pause of the process is given time to clear.
	g.swamped = g.coreWait > slowedHorizons && (g.Limiting() || now.Sub(g.coresClearAt).Seconds() > firstBurst)
}

// CoreWait is the last wait that was set, up to the longest that the leader takes account of.
func (g *Gate) CoreWait() time.Duration {
	return time.Duration(min(g.coreWait, slowedHorizons) * float64(cmp.Or(g.figures.Horizon, DefaultTarget)))
}

// SetFullness takes what the ingress reports of its ceiling and its queue of signature checks.
func (g *Gate) SetFullness(now time.Time, fullness float64) {
	if fullness > targetFullness/2 {
		g.strainedAt = now
	}
}

// Strained reports whether the cores or the ceiling have lately been a limit, and not only the disks.
func (g *Gate) Strained() bool { return g.clockAt.Sub(g.strainedAt).Seconds() < useMemory }

// Limiting reports whether any gateway is being held to a share.
func (g *Gate) Limiting() bool { return g.figures.OverCapacity() }

// Verdict is what a Gate makes of a write.
type Verdict uint8

// The verdicts.
const (
	Admit Verdict = iota
	OverShare
	NoCredit
)

// Room is how full an ingress is.
type Room struct {
	// Held is the bytes that count against the credit, and Fullness the part of the ceiling that is in use.
	Held, Fullness float64
	// Idle is the bytes that it may hold whatever its credit, since the cluster was idle.
	Idle float64
	// Checked is set once the write's signature has been checked, and so it has had most of its time on a core.
	Checked bool
	// Batch is set if its request holds other writes.
	Batch bool
}

// Judge decides on a gateway's write. ahead is what the gateway is about to be
// charged for earlier writes of the same request.
func (g *Gate) Judge(gateway uint32, ahead, amount float64, r Room) Offer {
	b, fullness := g.faded(gateway), r.Fullness
	if !r.Checked {
		fullness = max(fullness, g.coreWait)
	}
	fill, open := g.fill(b)+ahead, g.credit.Open
	use := float64(b.use+b.inFlight) + ahead
	if r.Batch && g.Limiting() && float64(b.inFlight)+ahead+amount <= g.savings(b) {
		// It is light, however its writes are bunched.
		fill, use = 0, min(use, lightRate*g.figures.FairRate*useMemory)
	}
	rank := int8(math.Floor(min(rankOf(use+amount), ranks-1)))
	if g.Limiting() && fill > g.depth(b) {
		// The debt must keep room for a write at each other ingress, or a flooder that tries them all is forgiven those.
		if fill < mostDebt*g.depth(b)-bucketWrites*g.usualWrite(b) && r.Held < g.credit.Short && fullness < shortWaits*targetFullness {
			return Offer{Verdict: Admit, rank: rank} // the disks would be idle, and its gateway repays it later
		}
		return Offer{Verdict: OverShare}
	}
	if g.Limiting() && fill > g.depth(b)/2 {
		open = g.credit.Short // it is ahead of its pace, and must not fill the queue for which others would be cut
	}
	o := Offer{
		rank: rank, withinShare: true,
		following: g.figures.FairRate > 0 && (b.inFlight > 0 || g.clock < b.emptyAt+float64(b.last)/2),
	}
	switch {
	case g.swamped && !r.Checked && g.random.Float64() > swampedPart:
		o.Verdict = NoCredit
	case r.Held < max(open, r.Idle) && (fullness < targetFullness || !g.Limiting()):
	case r.Held < g.credit.Most && float64(o.rank)+g.random.Float64() < g.credit.Cut: // chance splits the rank that the cut falls in
	case g.Limiting() && use > lightRate*g.figures.FairRate*useMemory:
		o.Verdict = OverShare
	default:
		o.Verdict = NoCredit
	}
	return o
}

// SetWeight takes a gateway's weight, which is 1 until then. A raised weight also lightens
// the earlier writes, or the gateway would be refused until it had paid for them at the old one.
func (g *Gate) SetWeight(gateway uint32, weight float32) {
	b := g.bucket(gateway)
	if b.weight > 0 && weight > b.weight {
		part := b.weight / weight
		lighten := func(at float64) float64 { return min(at, g.clock+float64(part)*(at-g.clock)) }
		g.capDebt(b)
		b.emptyAt, b.paidAt, b.chargedAt = lighten(b.emptyAt), lighten(b.paidAt), g.clock
		b.last, b.use = part*b.last, part*b.use
	}
	b.weight = weight
}

// usualWrite is the amount that a gateway is charged for a write of the mean size.
func (g *Gate) usualWrite(b *bucket) float64 {
	return g.figures.WriteBytes / float64(cmp.Or(b.weight, 1))
}

// depth allows for two commits: one that is charged all at once, and the next, which is in flight.
func (g *Gate) depth(b *bucket) float64 {
	return bucketWrites*g.usualWrite(b) + 2*g.figures.FairRate*g.figures.Horizon.Seconds()
}

// savings is how much less than the light rate a gateway has written, since limiting began. It may be negative.
func (g *Gate) savings(b *bucket) float64 {
	return min(lightRate*(g.clock-max(b.paidAt, g.sinceClock)), savedWrites*g.usualWrite(b))
}

func (g *Gate) bucket(gateway uint32) *bucket {
	if missing := int(gateway) + 1 - len(g.buckets); missing > 0 {
		g.buckets = append(g.buckets, make([]bucket, missing)...)
	}
	return &g.buckets[gateway]
}

func (g *Gate) fill(b *bucket) float64 {
	g.capDebt(b)
	return max(b.emptyAt-g.clock, 0) + float64(b.inFlight)
}

// capDebt keeps a debt run up at a high fair rate from taking hours to repay at a low one.
func (g *Gate) capDebt(b *bucket) {
	b.emptyAt = min(b.emptyAt, b.chargedAt+mostDebt*g.depth(b)+float64(b.last))
}

// faded returns a gateway's bucket with its use brought up to date.
func (g *Gate) faded(gateway uint32) *bucket {
	b := g.bucket(gateway)
	if age := g.step - b.fadedAt; age > 0 {
		b.use *= float32(kept(float64(age)*useStep.Seconds(), useMemory))
		b.fadedAt = g.step
		if g.Limiting() { // what it wrote before it was told the fair rate is not held against it
			b.use = min(b.use, float32(mostDebt*g.figures.FairRate*useMemory+g.depth(b))+b.last)
		}
	}
	return b
}

// Hold counts a write as in flight here, until Release.
func (g *Gate) Hold(gateway uint32, amount float32) { g.bucket(gateway).inFlight += amount }

// Release undoes Hold.
func (g *Gate) Release(gateway uint32, amount float32) {
	b := g.bucket(gateway)
	if b.inFlight -= amount; b.inFlight < amount/64 { // rounding must not build up
		b.inFlight = 0
	}
}

// Charge fills a gateway's bucket.
func (g *Gate) Charge(gateway uint32, amount float32) {
	b := g.faded(gateway)
	b.use += amount
	if g.figures.FairRate > 0 {
		g.capDebt(b) // or a debt that the gateway has waited out at another ingress would be owed afresh here
		b.emptyAt = max(b.emptyAt, g.clock) + float64(amount)
		b.paidAt = g.clock - max(g.savings(b)-float64(amount), -savingsDebt*savedWrites*g.usualWrite(b))/lightRate
		b.chargedAt, b.last = g.clock, g.unforgiven(b, amount)
	}
}

// unforgiven is how far a charge lets a debt go beyond its cap. The cap has room for a
// usual write at each ingress, so what large ones take beyond that must add up.
func (g *Gate) unforgiven(b *bucket, amount float32) float32 {
	if !g.Limiting() || float64(b.last) < largeWrite*g.usualWrite(b) {
		return amount
	}
	left := max(b.last-float32(g.clock-b.chargedAt), 0)
	if float64(amount) < largeWrite*g.usualWrite(b) {
		return max(amount, left)
	}
	return max(amount, left, min(left+amount-float32(g.usualWrite(b)), mostAtOnce*amount))
}

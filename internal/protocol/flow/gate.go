package flow

import (
	"math"
	"math/rand/v2"
	"time"
)

// useStep is how often a gateway's use fades.
const useStep = 125 * time.Millisecond

// Gate applies the fair rate and credit at one ingress. Each gateway has a leaky
// bucket, filled by its commits anywhere in the cluster and by its writes in flight
// here. All buckets leak by one virtual clock, so idle ones cost nothing.
// Amounts are bytes divided by the gateway's weight.
type Gate struct {
	random  *rand.Rand
	figures Figures
	since   time.Time // when limiting began

	clock   float64
	clockAt time.Time
	step    uint32   // of useStep
	buckets []bucket // by gateway number

	returns returns
}

type bucket struct {
	emptyAt   float64 // on the virtual clock
	chargedAt float64
	inFlight  float32
	last      float32 // the latest charge, which may exceed the depth

	use     float32 // faded over useMemory
	fadedAt uint32
}

// NewGate returns a gate that limits nobody.
func NewGate(random *rand.Rand) *Gate {
	return &Gate{random: random, figures: Figures{Horizon: DefaultTarget, WriteBytes: TypicalWrite}}
}

// Set takes the leader's latest figures.
func (g *Gate) Set(now time.Time, figures Figures) {
	g.Advance(now)
	if !g.Limiting() {
		g.since = now
	}
	g.figures = figures
}

// Advance leaks the buckets up to now.
func (g *Gate) Advance(now time.Time) {
	if elapsed := now.Sub(g.clockAt); elapsed > 0 {
		g.clock += g.figures.FairRate * elapsed.Seconds()
		g.clockAt = now
		g.step = uint32(now.UnixNano() / int64(useStep))
	}
}

// Limiting reports whether any gateway is being held to a share.
func (g *Gate) Limiting() bool { return g.figures.FairRate > 0 }

// Verdict is what a Gate makes of a write.
type Verdict uint8

// The verdicts.
const (
	Admit Verdict = iota
	// AdmitOverShare is over its share, but the disks would otherwise be idle. Its gateway repays it later.
	AdmitOverShare
	OverShare
	NoCredit
)

// Room is how much more an ingress can take.
type Room struct {
	Credit
	// Held is the bytes that count against the credit, and Fullness the part of the ceiling that is in use.
	Held, Fullness float64
}

// Judge decides on a gateway's write. ahead is what the gateway is about to be
// charged for earlier writes of the same request.
func (g *Gate) Judge(gateway uint32, ahead, amount float64, r Room) Verdict {
	if level := g.level(gateway) + ahead; g.Limiting() && level > g.depth() {
		if level < mostDebt*g.depth() && r.Held < r.Short && r.Fullness < shortWaits*targetFullness {
			return AdmitOverShare
		}
		return OverShare
	}
	if r.Held < r.Open && r.Fullness < gradedFullness {
		return Admit
	}
	// Recent use ranks gateways at once, while the fair rate is still finding its level.
	b := g.faded(gateway)
	use, fairUse := float64(b.use+b.inFlight)+ahead+amount, g.figures.FairRate*useMemory
	ranks := func(left float64) bool { return left > 0 && use <= g.figures.WriteBytes*math.Exp(gradedSpan*left) }
	hasCredit := r.Held < r.Open || r.Held < r.Graded && ranks((r.Graded-r.Held)/(r.Graded-r.Open)) ||
		r.Light > r.Graded && use <= r.LightUse && ranks((r.Light-r.Held)/(r.Graded-r.Open))
	switch {
	case hasCredit && (r.Fullness < gradedFullness || !g.Limiting() || ranks((1-r.Fullness)/(1-gradedFullness))):
		return Admit
	case g.Limiting() && use-amount > fairUse:
		return OverShare
	}
	return NoCredit
}

// Heavy reports whether a gateway's last write was about as recent as the fair rate would have it.
func (g *Gate) Heavy(gateway uint32) bool {
	b := g.bucket(gateway)
	return g.Limiting() && (b.inFlight > 0 || g.clock < b.emptyAt+float64(b.last)/2)
}

func (g *Gate) depth() float64 {
	return bucketWrites*g.figures.WriteBytes + g.figures.FairRate*g.figures.Horizon.Seconds()
}

func (g *Gate) bucket(gateway uint32) *bucket {
	if missing := int(gateway) + 1 - len(g.buckets); missing > 0 {
		g.buckets = append(g.buckets, make([]bucket, missing)...)
	}
	return &g.buckets[gateway]
}

func (g *Gate) level(gateway uint32) float64 {
	b := g.bucket(gateway)
	g.capDebt(b)
	return max(b.emptyAt-g.clock, 0) + float64(b.inFlight)
}

// capDebt keeps a debt run up at a high fair rate from taking hours to repay at a low one.
// It leaves what a flooder overdraws by filling its bucket at every ingress at once.
func (g *Gate) capDebt(b *bucket) {
	overdraft := overdraftHorizons * g.figures.Horizon.Seconds() * g.figures.FairRate
	b.emptyAt = min(b.emptyAt, b.chargedAt+max(mostDebt*g.depth()+float64(b.last), overdraft))
}

// faded returns a gateway's bucket with its use brought up to date.
func (g *Gate) faded(gateway uint32) *bucket {
	b := g.bucket(gateway)
	if age := g.step - b.fadedAt; age > 0 {
		b.use *= float32(kept(float64(age)*useStep.Seconds(), useMemory))
		b.fadedAt = g.step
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
	if g.Limiting() {
		g.capDebt(b) // or a debt that the gateway has waited out at another ingress would be owed afresh here
		b.emptyAt = max(b.emptyAt, g.clock) + float64(amount)
		b.chargedAt, b.last = g.clock, amount
	}
}

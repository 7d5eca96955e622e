package flow

import (
	"runtime"
	"time"
)

const (
	// useStep is how often a gateway's use fades.
	useStep = 125 * time.Millisecond
	// Buckets come in pages, so that a new gateway never makes the others move.
	pageBuckets = 1 << 12
)

// bucket is what a Gate knows of one gateway.
type bucket struct {
	emptyAt   float64 // on the virtual clock
	chargedAt float64
	paidAt    float64 // when it would be empty if it leaked at the light rate
	inFlight  float32
	last      float32 // the latest charge and the excess of large ones before it, which may exceed the depth

	perByte float32 // the inverse of the weight, or zero until that is set
	use     float32 // faded over useMemory
	// These are steps. At aheadAt it last offered a write ahead of its pace. Until dueAt it has a place in forShare.
	fadedAt, aheadAt, dueAt uint32
}

// fading is the part of a gateway's use that is left after so many steps. The last is zero.
var fading = func() (left [512]float32) {
	for age := range len(left) - 1 {
		left[age] = float32(kept(float64(age)*useStep.Seconds(), useMemory))
	}
	return left
}()

func (g *Gate) bucket(gateway uint32) *bucket {
	if int(gateway/pageBuckets) >= len(g.pages) {
		g.grow(gateway)
	}
	return &g.pages[gateway/pageBuckets][gateway%pageBuckets]
}

func (g *Gate) grow(gateway uint32) {
	for len(g.pages) <= int(gateway/pageBuckets) {
		g.pages = append(g.pages, new([pageBuckets]bucket))
	}
}

// Prefetch brings gateways' buckets into the processor's cache. A loop that only reads them fetches many at once.
func (g *Gate) Prefetch(gateways []uint32) {
	var fetched uint32
	for _, gateway := range gateways {
		fetched += g.touch(gateway)
	}
	runtime.KeepAlive(fetched)
}

// touch reads both ends of a bucket, which may lie in two lines of the cache.
func (g *Gate) touch(gateway uint32) uint32 {
	if int(gateway/pageBuckets) >= len(g.pages) {
		return 0
	}
	b := &g.pages[gateway/pageBuckets][gateway%pageBuckets]
	return uint32(b.emptyAt) + b.fadedAt
}

// SetWeight takes a gateway's weight, which is 1 until then.
func (g *Gate) SetWeight(gateway uint32, weight float32) {
	if b := g.bucket(gateway); b.perByte != 1/weight {
		g.reweigh(b, weight)
	}
}

// reweigh lets a raised weight lighten the earlier writes too, or the
// gateway would be refused until it had paid for them at the old one.
func (g *Gate) reweigh(b *bucket, weight float32) {
	if 1/weight < b.perByte {
		part := 1 / weight / b.perByte
		lighten := func(at float64) float64 { return min(at, g.clock+float64(part)*(at-g.clock)) }
		g.capDebt(b)
		b.emptyAt, b.paidAt, b.chargedAt = lighten(b.emptyAt), lighten(b.paidAt), g.clock
		b.last, b.use = part*b.last, part*b.use
	}
	b.perByte = 1 / weight
}

// usualWrite is the amount that a gateway is charged for a write of the mean size.
func (g *Gate) usualWrite(b *bucket) float64 {
	if b.perByte == 0 {
		return g.figures.WriteBytes
	}
	return g.figures.WriteBytes * float64(b.perByte)
}

// depth allows for two commits: one that is charged all at once, and the next, which is in flight.
func (g *Gate) depth(b *bucket) float64 {
	return bucketWrites*g.usualWrite(b) + 2*g.figures.FairRate*g.turnaround
}

// savings is how much less than the light rate a gateway has written, since limiting began. It may be negative.
func (g *Gate) savings(b *bucket) float64 {
	return min(lightRate*(g.clock-max(b.paidAt, g.sinceClock)), savedWrites*g.usualWrite(b))
}

func (g *Gate) fill(b *bucket) float64 {
	g.capDebt(b)
	return max(b.emptyAt-g.clock, 0) + float64(b.inFlight)
}

// capDebt keeps a debt run up at a high fair rate from taking hours to repay at a low one.
func (g *Gate) capDebt(b *bucket) {
	if most := b.chargedAt + mostDebt*g.depth(b) + float64(b.last); b.emptyAt > most {
		b.emptyAt = most
	}
}

// fade brings a gateway's use up to date.
func (g *Gate) fade(b *bucket) {
	if age := g.step - b.fadedAt; age > 0 {
		b.use *= fading[min(age, uint32(len(fading)-1))]
		b.fadedAt = g.step
		// What it wrote before it was told the fair rate is not held against it.
		if most := float32(mostDebt*g.figures.FairRate*useMemory+g.depth(b)) + b.last; b.use > most && g.limiting {
			b.use = most
		}
	}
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

package flow

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/internal/base/prefetch"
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

// guardedBucket is one line of the processor's cache.
type guardedBucket struct {
	mu sync.Mutex
	bucket
}

type bucketPage [pageBuckets]guardedBucket

// bucketStore is shared by a Gate and its forks.
type bucketStore struct {
	// pages are by gateway number.
	pages atomic.Pointer[[]*bucketPage]

	mu sync.Mutex // guards the growth of pages, and the map
	// repeats has the second buckets. Each is guarded by its gateway's first.
	repeats map[uint32]*bucket
}

func newBucketStore() *bucketStore {
	s := &bucketStore{repeats: map[uint32]*bucket{}}
	s.pages.Store(new([]*bucketPage))
	return s
}

// find returns nil if the gateway's page has yet to be made.
func (s *bucketStore) find(gateway uint32) *guardedBucket {
	if pages := *s.pages.Load(); int(gateway/pageBuckets) < len(pages) {
		return &pages[gateway/pageBuckets][gateway%pageBuckets]
	}
	return nil
}

func (s *bucketStore) grow(gateway uint32) *guardedBucket {
	s.mu.Lock()
	defer s.mu.Unlock()
	pages := *s.pages.Load()
	for len(pages) <= int(gateway/pageBuckets) {
		pages = append(pages, new(bucketPage))
	}
	s.pages.Store(&pages)
	return s.find(gateway)
}

// bucket keeps a gateway's bucket for this Gate, until it asks for another's or calls LetGo.
// So a run of one gateway's writes takes one lock, and nobody ever holds two.
func (g *Gate) bucket(gateway uint32) *bucket {
	if g.held == nil || g.heldFor != gateway {
		g.take(gateway)
	}
	return &g.held.bucket
}

func (g *Gate) take(gateway uint32) {
	g.LetGo()
	b := g.buckets.find(gateway)
	if b == nil {
		b = g.buckets.grow(gateway)
	}
	b.mu.Lock()
	g.held, g.heldFor = b, gateway
	g.catchUpWith(&b.bucket)
}

// catchUpWith moves on the clock of a fork that is older than a bucket's last charge, which would otherwise seem a debt.
func (g *Gate) catchUpWith(b *bucket) {
	if b.chargedAt > g.clock {
		g.clock = b.chargedAt
	}
}

// LetGo frees the bucket that was used last. A Gate that has forks must call it before its goroutine waits for anything.
func (g *Gate) LetGo() {
	if g.held != nil {
		g.held.mu.Unlock()
		g.held = nil
	}
}

// Prefetch brings a gateway's bucket into the processor's cache.
func (g *Gate) Prefetch(gateway uint32) {
	if b := g.buckets.find(gateway); b != nil {
		prefetch.ForWriting(b)
	}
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
	if age := g.stepsSince(b.fadedAt); age > 0 {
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

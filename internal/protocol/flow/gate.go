package flow

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	burstWrites   = 8
	longestQueue  = 2 * time.Second // of gateways told to come back for credit
	longestHint   = time.Minute
	gradingFactor = 4 // buckets shrink once less than a quarter of the credit is free

	// reserve is the part of an ingress's credit that is kept for light gateways.
	// Across it, the recent use allowed falls by a factor of e to the reserveSpan.
	reserve, reserveSpan = 0.25, 9
	// Recent use fades over two seconds, and present use over a quarter of one.
	useStep                   = 125 * time.Millisecond
	recentSteps, presentSteps = 16, 2
	farBelow                  = 1.0 / 8 // of the fair rate

	// A hint trusts the fair rate to last this many times as long as it has so far.
	// After a burst or a stall it is gone again in a moment.
	foresight = 3
)

// Gate applies the fair rate at one ingress. Each gateway has a leaky bucket,
// filled by its commits anywhere in the cluster and by its writes in flight
// here. All buckets leak by one virtual clock, so idle ones cost nothing.
// Amounts are bytes divided by the gateway's weight.
type Gate struct {
	random     *rand.Rand
	rate       float64
	since      time.Time // when limiting began
	horizon    time.Duration
	writeBytes float64

	clock   float64
	clockAt time.Time
	step    uint32   // of useStep
	buckets []bucket // by gateway number

	// The queue of gateways that were told to come back for credit.
	lastReturn, queuedAt time.Time
	lastInQueue          uint32
}

type bucket struct {
	emptyAt  float64 // on the virtual clock
	inFlight float32
	last     float32 // the latest charge, which may exceed the depth

	recent, present float32 // faded use
	fadedAt         uint32
}

// NewGate returns a gate that limits nobody.
func NewGate(random *rand.Rand) *Gate {
	return &Gate{random: random, horizon: DefaultTarget, writeBytes: TypicalWrite}
}

// Set takes the leader's latest figures.
func (g *Gate) Set(now time.Time, fairRate, writeBytes float64, horizon time.Duration) {
	g.Advance(now)
	if !g.Limiting() {
		g.since = now
	}
	g.rate, g.writeBytes, g.horizon = fairRate, writeBytes, horizon
}

// Advance leaks the buckets up to now.
func (g *Gate) Advance(now time.Time) {
	if elapsed := now.Sub(g.clockAt); elapsed > 0 {
		g.clock += g.rate * elapsed.Seconds()
		g.clockAt = now
		g.step = uint32(now.UnixNano() / int64(useStep))
	}
}

// Limiting reports whether any gateway is being held to a share.
func (g *Gate) Limiting() bool { return g.rate > 0 }

func (g *Gate) depth() float64 { return burstWrites*g.writeBytes + g.rate*g.horizon.Seconds() }

func (g *Gate) bucket(gateway uint32) *bucket {
	if missing := int(gateway) + 1 - len(g.buckets); missing > 0 {
		g.buckets = append(g.buckets, make([]bucket, missing)...)
	}
	return &g.buckets[gateway]
}

func (g *Gate) level(gateway uint32) float64 {
	b := g.bucket(gateway)
	// A debt run up at a high fair rate must not take hours to repay at a low one.
	b.emptyAt = clamp(b.emptyAt, g.clock, g.clock+2*g.depth()+float64(b.last))
	return b.emptyAt - g.clock + float64(b.inFlight)
}

// WithinShare reports whether a gateway is within its share, counting ahead as
// already taken. free is the unused fraction of the ingress's credit: the less
// there is, the smaller the burst that a gateway may make.
func (g *Gate) WithinShare(gateway uint32, ahead, free float64) bool {
	return !g.Limiting() || g.level(gateway)+ahead <= g.depth()*clamp(gradingFactor*Unreserved(free), 1.0/gradingFactor, 1)
}

// Unreserved converts the free fraction of all credit to that of the credit
// outside the reserve.
func Unreserved(free float64) float64 { return max(0, (free-reserve)/(1-reserve)) }

// MayUse reports whether a gateway may have the credit that is left. The deeper
// into the reserve, the less it must have written lately. That protects light
// gateways at once, in the second or two that the fair rate takes to find its level.
func (g *Gate) MayUse(gateway uint32, ahead, free float64) bool {
	if free >= reserve {
		return true
	}
	b := g.faded(gateway)
	return float64(b.recent+b.inFlight)+ahead <= g.writeBytes*math.Exp(reserveSpan*free/reserve)
}

// FarBelowShare reports whether a gateway has lately used only a small part of the fair rate.
func (g *Gate) FarBelowShare(gateway uint32, ahead float64) bool {
	b := g.faded(gateway)
	return float64(b.recent+b.inFlight)+ahead < farBelow*g.rate*(recentSteps*useStep).Seconds()
}

// Heaviness is 1 for a gateway that is writing at half the fair rate or more, and
// falls toward 0 below that, so that a falling rate is warned of the load that it nears.
func (g *Gate) Heaviness(gateway uint32) float64 {
	if !g.Limiting() {
		return 0
	}
	b := g.faded(gateway)
	near := min(1, 2*float64(b.present+b.inFlight)/(g.rate*(presentSteps*useStep).Seconds()))
	return near * near
}

// faded returns a gateway's bucket with its use brought up to date.
func (g *Gate) faded(gateway uint32) *bucket {
	b := g.bucket(gateway)
	if age := float64(g.step - b.fadedAt); age > 0 {
		b.recent *= float32(math.Exp(-age / recentSteps))
		b.present *= float32(math.Exp(-age / presentSteps))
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
	b.recent += amount
	b.present += amount
	if g.Limiting() {
		b.emptyAt = max(b.emptyAt, g.clock) + float64(amount)
		b.last = amount
	}
}

// Pace is how many writes of this amount a gateway may send in a second.
// Zero is no limit.
func (g *Gate) Pace(amount float32) float64 { return g.rate / float64(amount) }

// Wait is how long a refused gateway should stay away: until its bucket is
// three quarters empty, and a little more so that gateways do not return together.
func (g *Gate) Wait(gateway uint32) time.Duration {
	spread, drain := g.horizon.Seconds(), 0.0
	if g.Limiting() {
		foreseen := foresight * g.clockAt.Sub(g.since).Seconds()
		drain = clamp((g.level(gateway)-g.depth()/4)/g.rate, 0, foreseen)
		spread += min(g.writeBytes/g.rate, foreseen)
	}
	return min(time.Duration((drain+g.random.Float64()*spread)*float64(time.Second)), longestHint)
}

// WaitForCredit is Wait for a gateway that was within its share but found no
// credit. After a burst there are many, so each gets its own time to return. New
// writes keep coming too, so returns are spaced to fit the reserve of the ingress's share.
func (g *Gate) WaitForCredit(now time.Time, gateway uint32, bytes int, share float64) time.Duration {
	spacing := time.Duration(float64(g.horizon) * min(float64(bytes)/max(reserve*share, 1), 1))
	if gateway != g.lastInQueue || !now.Equal(g.queuedAt) { // a gateway returns with one write, however many were refused
		g.lastReturn = now.Add(min(max(g.lastReturn.Sub(now), 0)+spacing, longestQueue))
		g.lastInQueue, g.queuedAt = gateway, now
	}
	turn := g.lastReturn.Sub(now)
	if turn == longestQueue { // those that a full queue turns away must not return together
		turn = time.Duration(g.random.Int64N(int64(longestQueue)))
	}
	return max(g.Wait(gateway), turn)
}

// Jitter spreads a fixed wait over half to one and a half times its length.
func (g *Gate) Jitter(wait time.Duration) time.Duration {
	return time.Duration(float64(wait) * (0.5 + g.random.Float64()))
}

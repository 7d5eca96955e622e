package flow

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// Gate applies the fair rate, the cut and credit at one ingress. Each gateway has a leaky
// bucket, filled by its commits anywhere in the cluster and by its writes in flight
// here. All buckets leak by one virtual clock, so idle ones cost nothing.
// Amounts are bytes divided by the gateway's weight.
type Gate struct {
	random  *rand.Rand
	figures Figures
	credit  Credit
	// These follow from the figures. turnaround is in seconds.
	limiting   bool
	turnaround float64
	// Limiting began limitedFor seconds ago, at sinceClock on the virtual clock.
	limitedFor, sinceClock float64
	// usualRate is the fair rate of late. It is zero as limiting begins.
	usualRate float64

	clock   float64
	clockAt time.Time
	step    uint32 // of useStep
	buckets *bucketStore
	// held is the bucket of the gateway heldFor, unless it is nil.
	held    *guardedBucket
	heldFor uint32
	senders Senders
	// ingresses is how many the cluster has.
	ingresses int

	// coreWait is in turnarounds. It was last short at coresClearAt.
	coreWait     float64
	coresClearAt time.Time
	coresShortAt time.Time
	strainedAt   time.Time
	swamped      bool

	draw draw
	// regularWork is the seconds by which those that sparesRegular would spare are ahead of their part of the rate.
	regularWork float64
	// meanRank is that of the last turnaround's bytes that were accepted while no cut applied. Each counts for rankGain.
	meanRank, rankGain float32

	forShare, forCredit, forService returns
	outageBegan                     time.Time // zero while there is none
}

// NewGate returns a gate that limits nobody.
func NewGate(random *rand.Rand) *Gate {
	return &Gate{random: random, buckets: newBucketStore(), figures: Figures{Turnaround: DefaultTarget, WriteBytes: TypicalWrite}, turnaround: DefaultTarget.Seconds()}
}

// Set takes the leader's latest figures and credit.
func (g *Gate) Set(now time.Time, figures Figures, credit Credit) {
	g.Advance(now)
	if !g.Limiting() {
		g.limitedFor, g.sinceClock, g.usualRate = 0, g.clock, 0
	}
	g.figures, g.credit, g.limiting, g.turnaround = figures, credit, figures.OverCapacity(), figures.Turnaround.Seconds()
	g.rankGain = float32(1 / max(credit.Rate*g.turnaround, 1))
}

// Advance leaks the buckets up to now.
func (g *Gate) Advance(now time.Time) {
	if elapsed := now.Sub(g.clockAt); elapsed > 0 {
		g.clock += g.figures.FairRate * elapsed.Seconds()
		g.clockAt, g.limitedFor = now, g.limitedFor+elapsed.Seconds()
		g.usualRate += (g.figures.FairRate - g.usualRate) * min(elapsed.Seconds()/useMemory, 1)
		g.regularWork = max(g.regularWork-elapsed.Seconds(), 0)
		g.step = uint32(now.UnixNano() / int64(useStep))
	}
}

// SetCoreWait takes how long requests are waiting for a core. After a long wait they are about to be
// given up, and only a prompt answer reaches their gateways, so most are refused whatever their rank.
// Not all are, or gateways that ignore hints could keep anything from committing.
func (g *Gate) SetCoreWait(now time.Time, wait time.Duration) {
	before := g.coreWait
	if g.coreWait = float64(wait) / float64(cmp.Or(g.figures.Turnaround, DefaultTarget)); min(before, g.coreWait) <= slowedTurnarounds {
		g.coresClearAt = now
	}
	if min(before, g.coreWait) <= shortWaits/longestWaits {
		g.coresShortAt = now
	} else if now.Sub(g.coresShortAt).Seconds() > firstBurst {
		g.strainedAt = now
	}
	// Outside a rush, a burst or a pause of the process is given time to clear.
	g.swamped = g.coreWait > slowedTurnarounds && (g.Limiting() || now.Sub(g.coresClearAt).Seconds() > firstBurst)
}

// CoreWait is the last wait that was set, up to the longest that the leader takes account of.
func (g *Gate) CoreWait() time.Duration {
	return time.Duration(min(g.coreWait, slowedTurnarounds) * float64(cmp.Or(g.figures.Turnaround, DefaultTarget)))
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
func (g *Gate) Limiting() bool { return g.limiting }

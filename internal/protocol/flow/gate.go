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
	// These follow from the figures. horizon is in seconds.
	limiting bool
	horizon  float64
	// Limiting began limitedFor seconds ago, at sinceClock on the virtual clock.
	limitedFor, sinceClock float64

	clock   float64
	clockAt time.Time
	step    uint32 // of useStep
	// pages hold the buckets, by gateway number.
	pages []*[pageBuckets]bucket

	// coreWait is in horizons. It was last short at coresClearAt.
	coreWait     float64
	coresClearAt time.Time
	coresShortAt time.Time
	strainedAt   time.Time
	swamped      bool

	forCredit, forService returns
	outageBegan           time.Time // zero while there is none
}

// NewGate returns a gate that limits nobody.
func NewGate(random *rand.Rand) *Gate {
	return &Gate{random: random, figures: Figures{Horizon: DefaultTarget, WriteBytes: TypicalWrite}, horizon: DefaultTarget.Seconds()}
}

// Set takes the leader's latest figures and credit.
func (g *Gate) Set(now time.Time, figures Figures, credit Credit) {
	g.Advance(now)
	if !g.Limiting() {
		g.limitedFor, g.sinceClock = 0, g.clock
	}
	g.figures, g.credit, g.limiting, g.horizon = figures, credit, figures.OverCapacity(), figures.Horizon.Seconds()
}

// Advance leaks the buckets up to now.
func (g *Gate) Advance(now time.Time) {
	if elapsed := now.Sub(g.clockAt); elapsed > 0 {
		g.clock += g.figures.FairRate * elapsed.Seconds()
		g.clockAt, g.limitedFor = now, g.limitedFor+elapsed.Seconds()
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
func (g *Gate) Limiting() bool { return g.limiting }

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
	b, fullness := g.bucket(gateway), r.Fullness
	g.fade(b)
	if !r.Checked && g.coreWait > fullness {
		fullness = g.coreWait
	}
	fill, open := g.fill(b)+ahead, g.credit.Open
	use := float64(b.use+b.inFlight) + ahead
	if r.Batch && g.Limiting() && float64(b.inFlight)+ahead+amount <= g.savings(b) {
		// It is light, however its writes are bunched.
		fill, use = 0, min(use, lightRate*g.figures.FairRate*useMemory)
	}
	rank := wholeRank(use + amount)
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

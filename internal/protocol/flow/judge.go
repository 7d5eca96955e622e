package flow

import (
	"cmp"
	"time"
)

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
	// Coming is the bytes that will soon be held besides. It counts against all but the last of the credit.
	Coming float64
	// Checks is the queue for the signature check, until that is done.
	Checks CheckQueue
	// Idle is the bytes that it may hold whatever its credit, since the cluster was idle.
	Idle float64
	// Checked is set once the write's signature has been checked, and so it has had most of its time on a core.
	Checked bool
	// Batch is set if its request holds other writes.
	Batch bool
}

// Judge decides on a gateway's write. ahead is what the gateway is about to be
// charged for earlier writes of the same request.
func (g *Gate) Judge(gateway uint32, ahead, amount float64, r *Room) Offer {
	b, fullness := g.bucket(gateway), r.Fullness
	g.fade(b)
	if !r.Checked && g.coreWait > fullness {
		fullness = g.coreWait
	}
	fill, use, lightUse := g.fill(b)+ahead, float64(b.use+b.inFlight)+ahead, lightRate*g.figures.FairRate*useMemory
	if r.Batch && g.limiting && float64(b.inFlight)+ahead+amount <= g.savings(b) {
		// It is light, however its writes are bunched.
		fill, use = 0, min(use, lightUse)
	}
	rank, depth := wholeRank(use+amount), g.depth(b)

	// A gateway that is ahead of its pace, or over its share, must not fill the queue for which others would be cut.
	open, openAhead, openOver, paced := g.credit.Open, g.credit.Short, g.credit.Short, depth/2
	dominant := g.limiting && g.dominates(b)
	if dominant { // but there may be no others to keep the disks busy
		openAhead, openOver = openAhead+aheadPart*(open-openAhead), openOver+overPart*(open-openOver)
		paced += float64(b.inFlight)
	}
	if g.limiting && fill > paced {
		open, b.aheadAt = openAhead, g.step
	}
	if g.limiting && fill > depth {
		// The debt must keep room for a write at each other ingress, or a flooder that tries them all is forgiven those.
		if fill < mostDebt*depth-bucketWrites*g.usualWrite(b) && r.Held+r.Coming < openOver && max(fullness, r.Checks.genuine) < shortWaits*targetFullness {
			return Offer{Verdict: Admit, rank: rank} // the disks would be idle, and its gateway repays it later
		}
		return Offer{Verdict: OverShare}
	}
	o := Offer{
		rank: rank, withinShare: true,
		following: g.figures.FairRate > 0 && (b.inFlight > 0 || g.clock < b.emptyAt+float64(b.last)/2),
	}
	switch spared := g.sparesRegular(b, ahead, amount, !r.Checked); {
	case g.swamped && !r.Checked && g.luck(gateway, r) > swampedPart:
		o.Verdict = NoCredit
	case r.Checks.all > targetFullness && !g.worthACheck(r.Checks, rank, use <= lightUse && !g.isMuchOfTheLoad(b, use), fill <= paced):
		o.Verdict, o.withinShare = NoCredit, r.Checks.mostlyGenuine() // what forgers crowd out must not lower the pace
		if g.limiting && use > lightUse {
			o.Verdict, o.withinShare = OverShare, !dominant || fill <= paced
		}
	case r.Held+r.Coming < max(open, r.Idle) && (fullness < targetFullness || !g.limiting):
	case dominant && g.stepsSince(b.aheadAt) < aheadMemory && use > lightUse/4,
		dominant && r.Fullness > heavyFullness && !g.lighterThanMost(rank, 2*ranksToDouble): // the cut is too slow to keep one ceiling's room
		o.Verdict, o.withinShare = OverShare, fill <= paced
	case (r.Held < g.credit.Most || r.Held < g.credit.Light && g.lighterThanMost(rank, farLighter)) && float64(o.rank)+g.luck(gateway, r) < g.credit.Cut:
	case r.Held < g.credit.Light && spared:
	case g.limiting && use > lightUse:
		o.Verdict = OverShare
	default:
		o.Verdict = NoCredit
	}
	if o.Verdict == Admit && r.Checked && r.Held < g.credit.Open {
		bytes := float32(amount) / cmp.Or(b.perByte, 1)
		g.meanRank += (float32(rank) - g.meanRank) * min(bytes*g.rankGain, 0.5)
	}
	return o
}

func (g *Gate) lighterThanMost(rank int8, ranks float32) bool {
	return float32(rank) < g.meanRank-ranks
}

// sparesRegular lets in a gateway that was writing a little before a rush began, since the first writes
// of those that bring the rush rank even lower. It spares none if such gateways are the rush.
func (g *Gate) sparesRegular(b *bucket, ahead, amount float64, count bool) bool {
	if g.limiting && g.limitedFor > useMemory {
		return false
	}
	use, sending := float64(b.use), float64(b.inFlight)+ahead
	if use < amount/2 || use+sending > bucketWrites*amount || sending > use || ahead > 0 || g.stepsSince(b.aheadAt) < aheadMemory {
		return false
	}
	if count {
		work := amount / float64(cmp.Or(b.perByte, 1)) / max(regularPart*g.credit.Rate, 1)
		g.regularWork = min(g.regularWork+min(work, firstBurst/bucketWrites/2), 2*firstBurst)
	}
	return g.regularWork < firstBurst
}

// isMuchOfTheLoad goes by a gateway's use, which a high fair rate may still count as light.
func (g *Gate) isMuchOfTheLoad(b *bucket, use float64) bool {
	return use*g.turnaround > dominantPart*useMemory*g.figures.Window*float64(cmp.Or(b.perByte, 1))
}

// dominates reports whether a gateway's share is so large that the cut cannot
// split it finely. If it does not keep its pace, credit alone then limits it.
func (g *Gate) dominates(b *bucket) bool {
	return g.isMuchOfTheLoad(b, g.figures.FairRate*useMemory)
}

// draw is the luck of the latest run of one gateway's writes.
type draw struct {
	luck    float64
	gateway uint32
	at      time.Time
}

// luck splits the rank that the cut falls in. A run has one draw, or an ordered request would never pass whole.
func (g *Gate) luck(gateway uint32, r *Room) float64 {
	switch {
	case !r.Batch:
		return g.random.Float64()
	case r.Checked:
		return 0
	case gateway != g.draw.gateway || !g.draw.at.Equal(g.clockAt):
		g.draw = draw{g.random.Float64(), gateway, g.clockAt}
	}
	return g.draw.luck
}

package flow

// Report is an ingress's demand since its last, in bytes.
type Report struct {
	// Wanted came from gateways within their share. Starved is the part of it that
	// found no credit, and Heavy the part from gateways that write at about the fair rate.
	Wanted, Starved, Heavy int64
	// Fullness is that of the ingress's ceiling or its signature checks, from 0 to 1.
	Fullness float64
}

// load is what the leader has heard of late.
type load struct {
	// These are the reports', in bytes a second.
	wanted, starved, heavy float64
	fullness               float64
	// following is the part of the load that follows the fair rate.
	following float64

	// busy is how near to capacity the load has been, from 0 to 1.
	busy float64
	// paused is the demand that refusals have hidden, as a part of capacity.
	paused float64
	// bursting is set during a burst, and in the lull after it.
	bursting bool
	// queue is the bytes that wait for the disks, and spare the waits by which it has been too short.
	queue, spare float64
	// waited is the age of the oldest uncommitted entry, in seconds.
	waited float64
	// writeBytes is the mean size of a write, and heavyBytes the same weighted by their bytes.
	writeBytes, heavyBytes float64
}

// measure takes the reports of some seconds.
func (l *load) measure(elapsed float64, c *capacity, r Report, claims []*Claim) {
	follow := func(average *float64, sample float64) {
		*average = toward(*average, sample, elapsed, loadMemory*c.wait())
	}
	follow(&l.wanted, float64(r.Wanted)/elapsed)
	follow(&l.starved, float64(r.Starved)/elapsed)
	follow(&l.heavy, float64(r.Heavy)/elapsed)
	// This falls slowly, since heavy gateways that were just refused are missing from the demand.
	heavy := l.heavy / max(l.wanted, 1)
	l.following = max(heavy, toward(l.following, heavy, elapsed, useMemory))

	// Fullness is averaged over the demand, so idle ingresses do not count.
	var demand, fullness float64
	l.queue = 0
	for _, claim := range claims {
		l.queue += float64(claim.Held)
		demand, fullness = demand+claim.demand, fullness+claim.demand*claim.fullness
		claim.demand *= kept(elapsed, demandMemory)
	}
	follow(&l.fullness, fullness/max(demand, 1))
	follow(&l.spare, clamp((c.queue(1)-l.queue)/c.work(1), -1, 1))
}

// measurePaused takes the bytes a second that found no credit. Each such write pauses a
// gateway that will ask for the fair rate again. Where that rate is much of capacity, the
// pauses alone can hold the load down, and one that ignores hints takes what they leave.
func (l *load) measurePaused(step float64, c *capacity, starved, fair float64) {
	refusals := starved * step / l.heavyBytes
	l.paused = min(l.paused*kept(step, pausedHorizons*c.horizon())+refusals*max(fair/c.usable()-largeShare, 0), 1)
}

// measureSizes keeps the sizes of the last thousand writes or so, and of the last second's bytes.
func (l *load) measureSizes(e Commit, c *capacity) {
	bytes := float64(e.Bytes)
	l.writeBytes += (bytes - float64(e.Writes)*l.writeBytes) / float64(e.Writes+1000)
	l.heavyBytes += (e.SquaredBytes - bytes*l.heavyBytes) / (bytes + c.rate)
}

// chance is the bytes by which the queue may swing unrefused. A queue of few writes
// swings much, and a refusal costs an obedient gateway more than a flooder.
func (l *load) chance(c *capacity) float64 {
	return clamp(chanceWrites*l.writeBytes-c.work(chanceFades), 0, c.work(1))
}

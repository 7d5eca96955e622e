package flow

// burst keeps writes that reach the disks all at once from passing for overload. They are a spike of
// demand, or what the usual load brought during a stall. Either queues in one room beyond the usual
// queue, and a spike counts as demand evenly over the next second. One that lasts, or overflows
// the room, is overload after all. So is one that follows straight on a long queue: that is
// gateways sending again as their answers come, or disks that have become slower.
type burst struct {
	// spike is the latest demand, in bytes a second.
	spike float64
	// lasted is the seconds since the present spike began. It is zero between spikes.
	lasted     float64
	overflowed bool
	// calmFor is the seconds for which the queue had been no longer than usual, as it began.
	calmFor float64
	// bytes has yet to count as demand. It was size when the spike ended.
	bytes, size float64
	// Bursts come by timers, and so come again. For knownFor seconds more, their room is larger.
	knownFor float64
	// gap is the seconds of the last long gap between commits, which ended resumedFor ago. stalled is set while its backlog is excused.
	gap, resumedFor float64
	stalled         bool
	// load is the bytes a second that were accepted before it.
	load float64
}

// watchCommits takes the seconds for which none has come, the bytes a second that are being accepted, and those that wait.
func (b *burst) watchCommits(elapsed, gap, taken, queue float64, c *capacity) {
	switch {
	case b.resumedFor == 0 && gap > b.gap:
		b.gap = gap
	case gap > c.turnaround() && (!b.stalled || gap > b.gap):
		b.gap, b.resumedFor, b.stalled = gap, 0, b.resumedFor-gap > stallEchoes*b.gap && b.bytes < c.work(1)
	default:
		// The backlog commits at once, which makes a second gap, and that a third. Those echoes grow shorter.
		b.resumedFor += elapsed
		b.stalled = b.stalled && queue > c.queue(1) && b.resumedFor < stallEchoes*b.gap
	}
	if !b.stalled && gap < c.turnaround()/2 {
		b.load = toward(b.load, taken, min(elapsed, 2*stepEvery.Seconds()), useMemory/2)
	}
}

// backlog is the bytes that the usual load has queued because of a stall. After a long one, more would only time out.
func (b *burst) backlog(c *capacity) float64 {
	if !b.stalled || b.gap > longestStall+c.wait() {
		return 0
	}
	load := min(stallMargin*b.load, c.usable())
	bytes := load * min(b.gap, longestStall)
	if b.resumedFor > 0 {
		bytes *= 1 + load/c.usable()
	}
	return min(bytes, max(c.earned, 0))
}

// watch follows spikes in the demand, of which some was taken. Both are in bytes a second.
func (b *burst) watch(elapsed, memory float64, c *capacity, demand, taken float64) {
	if b.lasted == 0 {
		demand = taken // a flooder whose writes are being refused makes no burst
	}
	b.spike = toward(b.spike, demand, elapsed, memory)
	b.knownFor = max(b.knownFor-elapsed, 0)
	switch steepness := b.spike / c.usable(); {
	case steepness > burstSpike || b.lasted > 0 && steepness > burstSpike/2:
		b.lasted += elapsed
	case b.lasted > 0:
		if b.brief(c) && (b.overflowed || b.bytes > c.work(1)) {
			b.knownFor = burstMemory
		}
		b.lasted, b.overflowed = 0, false
	}
}

func (b *burst) brief(c *capacity) bool { return b.lasted < firstBurst && b.calmFor > c.wait() }

// spread takes the demand of some seconds, what was usual before it, and the bytes
// that wait for the disks. It returns the demand to steer by.
func (b *burst) spread(elapsed float64, c *capacity, demand, usual, queue float64) float64 {
	if b.lasted == 0 {
		if b.calmFor += elapsed; queue > c.queue(longestWaits) {
			b.calmFor = 0
		}
	}
	if b.lasted > 0 && !b.brief(c) || queue > c.queue(longestWaits)+b.room(c) {
		b.bytes, b.overflowed = 0, b.lasted > 0
	}
	if b.lasted > 0 && !b.overflowed && demand > usual {
		b.bytes += (demand - usual) * elapsed
		demand, b.size = usual, b.bytes
	}
	counted := min(b.bytes, b.size*elapsed/burstPeriod)
	if b.bytes -= counted; b.bytes == 0 {
		b.size = 0
	}
	return demand + counted/elapsed
}

// excuse takes from a queue what the burst explains. A burst commits all at once,
// so as much again gathers behind it meanwhile. In a rush, the heavy gateways must make way for a stall's backlog.
func (b *burst) excuse(c *capacity, queue float64) float64 {
	if !c.limiting {
		queue -= max(b.backlog(c)-2*b.bytes, 0)
	}
	return min(queue, max(queue-2*b.bytes, c.queue(1)))
}

// room is the bytes that may queue beyond the longest usual wait.
func (b *burst) room(c *capacity) float64 {
	seconds := firstBurst
	if b.knownFor > 0 {
		seconds = laterBursts
	}
	// A guess at capacity may be many times too large, so the room is earned by commits.
	return min(max(c.usable()*seconds-c.work(longestWaits), c.work(1)), max(c.earned, 0))
}

package flow

// burst keeps a spike of demand from passing for overload. The spike queues in room beyond
// the usual queue, and counts as demand evenly over the next second. One that lasts, or
// overflows the room, is overload after all. So is one that follows straight on a long queue:
// that is gateways sending again as their answers come.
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
// so as much again gathers behind it meanwhile.
func (b *burst) excuse(c *capacity, queue float64) float64 {
	return min(queue, max(queue-2*b.bytes, c.queue(1)))
}

// room is the bytes that may queue beyond the longest usual wait.
func (b *burst) room(c *capacity) float64 {
	seconds := firstBurst
	if b.knownFor > 0 {
		seconds = laterBursts
	}
	// A guess at capacity may be many times too large, so the room is earned by commits.
	return min(max(c.usable()*seconds-c.work(longestWaits), c.work(1)), c.earned)
}

package consensus

import (
	"math"
	"time"
)

const (
	// A sync counts for costMemory, or for leastSyncs more syncs if those take longer.
	costMemory = time.Second
	leastSyncs = 16
	// roughestFit is the part of their length by which syncs may stray from the line. Those of a throttled disk follow none.
	roughestFit = 0.4
)

// syncCost fits a line through the sizes and the lengths of recent syncs. The sums fade.
type syncCost struct{ count, bytes, seconds, bytesSquared, secondsSquared, products float64 }

func (c *syncCost) add(sinceLast, bytes, seconds float64) {
	kept := max(math.Exp(-sinceLast/costMemory.Seconds()), 1-1.0/leastSyncs)
	*c = syncCost{
		kept*c.count + 1, kept*c.bytes + bytes, kept*c.seconds + seconds,
		kept*c.bytesSquared + bytes*bytes, kept*c.secondsSquared + seconds*seconds, kept*c.products + bytes*seconds,
	}
}

// empty is where the line meets no bytes, less the error of that. It is zero while the syncs show nothing.
func (c *syncCost) empty() time.Duration {
	bytes, seconds := c.bytes/c.count, c.seconds/c.count
	spread := c.bytesSquared/c.count - bytes*bytes
	if c.count < leastSyncs/4 || spread < 1 {
		return 0
	}
	slope := max(c.products/c.count-bytes*seconds, 0) / spread
	unexplained := max(c.secondsSquared/c.count-seconds*seconds-slope*slope*spread, 0)
	if math.Sqrt(unexplained) > roughestFit*seconds {
		return 0
	}
	standardError := math.Sqrt(unexplained / c.count * (1 + bytes*bytes/spread))
	return time.Duration(max(seconds-slope*bytes-standardError, 0) * float64(time.Second))
}

// EmptySync is about the least that a sync takes however little it holds, or zero if that is unknown.
func (s *Spacing) EmptySync() time.Duration { return s.cost.empty() }

// EmptySync is that of its Spacing.
func (w *Writer) EmptySync() time.Duration {
	w.handoff.mu.Lock()
	defer w.handoff.mu.Unlock()
	return w.handoff.spacing.EmptySync()
}

package flow

import (
	"math"
	"time"
)

// nextCut is the rank from which writes are refused while the queue is long: the heaviest go, until the rest fit.
// Where capacity is in doubt, so is what fits, and only gateways that are light by every measure may lengthen the queue.
func (c *Controller) nextCut(now time.Time) float64 {
	k, l, limiting, shown := &c.capacity, &c.load, c.pace.limiting(), c.shownRate()
	inDoubt := k.stage.full || c.applierRoom < 1 || !math.IsInf(shown, 1) && (limiting || k.distant()) ||
		limiting && (c.overdue || l.queue > c.mostQueue())
	if !inDoubt && !limiting && !c.overdue && !c.mayRelapse(now) {
		return ranks
	}
	cut, light := l.cut(k), float64(ranks)
	if limiting {
		light = rankOf(lightRate*c.pace.rate*useMemory + l.heavyBytes/l.usualWeight())
	}
	if inDoubt {
		part := max(min(shown/max(l.heard, 1), c.applierRoom), leastFollowing/2)
		cut = min(cut, light, l.byRank.cut((1-leastFollowing)*part)-ranksToDouble)
	}
	if limiting && c.applierRoom == 1 { // while the heavy gateways are over their shares, the demand shows only the light ones
		return max(cut, light-farLighter)
	}
	return cut
}

// mayRelapse reports whether a rush has only just come to fit. Fast disks' capacity swings with the cores and
// the page cache, and the next fall would fill the room for bursts before it passed for overload.
func (c *Controller) mayRelapse(now time.Time) bool {
	k := &c.capacity
	return k.fast() && now.Sub(c.limitedAt).Seconds() < usualMemory && c.load.offered > k.proved/2
}

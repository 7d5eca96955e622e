package pace

import "time"

const (
	// staleAfter is the least age of a report that a check-in replaces.
	staleAfter = 400 * time.Millisecond
	// The count must have grown by leastGrowth writes, and by one part in growthParts. So
	// check-ins are far fewer than the writes that they tell of, and rarer as a rush goes on.
	leastGrowth, growthParts = 8, 10
)

// CheckIns decides when a gateway that a rush holds back should report its outbox with no write.
// Only a write that commits carries a report that counts, and the gateways with most waiting
// have the longest pauses. The zero value is a gateway that has reported nothing.
type CheckIns struct {
	at      time.Duration
	waiting uint32
	// Since the outbox last drained: whether the cluster has counted any write as waiting, and whether a report was late or did not count.
	raised, mayBeStale bool
}

// Counted takes the report of a write that has just committed.
func (c *CheckIns) Counted(now time.Duration, waiting uint32) {
	c.at, c.waiting, c.raised = now, waiting, c.raised || waiting > 0
}

// Committed takes a request whose first write is in the log. A duplicate's report does not count,
// and one that a proxy has held up can overwrite later ones.
func (c *CheckIns) Committed(now, took time.Duration, waiting uint32, duplicate bool) {
	if c.mayBeStale = c.mayBeStale || duplicate || took >= staleAfter; !duplicate {
		c.Counted(now, waiting)
	}
}

// Drained takes an outbox with nothing waiting or in flight. It reports whether the cluster
// may count writes in it all the same. If so, the caller owes a check-in.
func (c *CheckIns) Drained() bool {
	due := c.raised && c.mayBeStale
	c.raised, c.mayBeStale = false, false
	return due
}

// Stale reports whether it is worth measuring the outbox for Due. A gateway that has been
// given no pace is waiting out a fault, to which check-ins would only add load.
func (c *CheckIns) Stale(now time.Duration, p *Pacer) bool {
	return p.Paced() && p.Pace() > 0 && now-c.at >= staleAfter
}

// Outgrown reports whether a count that was reported is far below the present one.
func Outgrown(reported, waiting uint32) bool {
	return waiting > reported && waiting-reported >= max(leastGrowth, reported/growthParts)
}

// Due reports whether a stale report is now far too low. If so, the caller owes a check-in.
func (c *CheckIns) Due(now time.Duration, waiting uint32) bool {
	if !Outgrown(c.waiting, waiting) {
		return false
	}
	c.Counted(now, waiting)
	return true
}

package flow

import "time"

const (
	// fullChecks is the wait for a signature check at which its queue counts as full.
	fullChecks = 30 * time.Millisecond
	// Outside a rush, heavy gateways may fill it burstChecks times. Light ones always may lightChecks times.
	burstChecks, lightChecks = 1.5, 2.5
)

// CheckQueue is the queue for signature checks at one ingress, where 1 is full.
type CheckQueue struct{ all, genuine float64 }

// NewCheckQueue takes its wait, and the part of the writes in it that are likely to pass.
func NewCheckQueue(wait time.Duration, genuinePart float64) CheckQueue {
	all := float64(wait) / float64(fullChecks)
	return CheckQueue{all, genuinePart * min(all, lightChecks)}
}

// Fullness is what the leader is told.
func (q CheckQueue) Fullness() float64 { return min(q.genuine, 1) }

func (q CheckQueue) mostlyGenuine() bool { return q.genuine > min(q.all, lightChecks)/2 }

// worthACheck decides on a write that would wait long for one. It needs nothing from the leader, so a
// validator that is short of cores keeps them busy, and serves its light gateways, even if no other is.
func (g *Gate) worthACheck(q CheckQueue, rank int8, light, paced bool) bool {
	switch {
	case q.all > lightChecks:
		return false
	case g.limiting && light || g.lighterThanMost(rank, ranksToDouble):
		return true
	case !g.limiting:
		return q.genuine < burstChecks
	case paced:
		return q.genuine < 1
	}
	return q.genuine < targetFullness
}

package flow

import (
	"cmp"
	"math"
)

const (
	// leastStall is the seconds from which the disks' delay shows that their quota is spent.
	leastStall = 0.03
	// quotaUsed is the part of it that a rush is then given.
	quotaUsed = 0.91
	// quotaProbeTime is the seconds after which all of it is tried again.
	quotaProbeTime = 60.0
	// A measure of it is believed down to sameQuota of an earlier one, and to leastQuota of what has committed.
	sameQuota, leastQuota = 0.85, 0.6
	// roomyDistance is the part of the target up to which round trips leave room for stalls.
	roomyDistance = 0.2
)

// quota is the cap of a throttled disk, such as a cloud volume. Under it the disk has no queue,
// and at it the disk stalls for up to 100 ms at a time, however short the queue. Where distance
// leaves no room for that, the fair rate holds a rush just under the cap. See journal/under-the-cap.md.
type quota struct {
	// rate is the bytes of records a second to keep to. Zero is no limit.
	rate float64
	// stored is the cap, and most the highest measure of it.
	stored, most float64
	// inherited is the last leader's cap, until the first step.
	inherited float64
	// In seconds: since the disks last stalled, and until a cap is believed again.
	calmFor, ignoredFor float64
}

// learn takes a step of some seconds, and the cap that the leader's own disk has shown.
func (q *quota) learn(step, shown float64, c *capacity) {
	packed := (c.lasting.stored + c.packed) / (c.lasting.bytes + 1)
	if own := cmp.Or(shown, q.inherited); q.inherited > sameQuota*own && sameQuota*q.inherited < own { // unless its own disk disagrees
		q.stored = own
	}
	q.inherited = 0
	if q.ignoredFor -= step; c.usable() >= sameQuota*q.rate { // far under the cap, calm is no sign that it has gone
		q.calmFor += step
	}
	if c.capped() && c.disks.delay > leastStall && shown > 0 && q.ignoredFor < 0 {
		q.stored, q.most, q.calmFor = shown, max(q.most, shown), 0
		// Stalls that have another cause, such as a cap on syncs, show whatever rate is being kept to.
		if shown < sameQuota*q.most || shown < leastQuota*packed*c.proved {
			*q = quota{ignoredFor: quotaProbeTime}
		}
	}
	tried := quotaUsed + (1-quotaUsed)*math.Pow(q.calmFor/quotaProbeTime, 12)
	if tried > dipChange {
		*q = quota{}
	}
	if q.rate = 0; c.limiting && c.distant() {
		q.rate = tried * q.stored / packed
	}
}

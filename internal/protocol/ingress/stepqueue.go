package ingress

import "time"

const (
	// The queue stands once every request for standsAfter has waited longer than briefStepWait.
	briefStepWait, standsAfter = 2 * time.Millisecond, 30 * time.Millisecond
	// stepWaitMemory is how long the last request's wait says something of the next one's.
	stepWaitMemory = 50 * time.Millisecond
)

// stepQueue follows how long requests wait for their first step. The steps use one core, so they can be full
// while others are idle. Only a standing queue counts, since that of a pause is gone again at once.
type stepQueue struct {
	last              time.Duration
	lastAt, longSince time.Time
}

func (q *stepQueue) observe(now time.Time, waited time.Duration) {
	if q.last <= briefStepWait || now.Sub(q.lastAt) > stepWaitMemory {
		q.longSince = now
	}
	q.last, q.lastAt = waited, now
}

func (q *stepQueue) wait(now time.Time) time.Duration {
	if q.lastAt.Sub(q.longSince) < standsAfter || now.Sub(q.lastAt) > stepWaitMemory {
		return 0
	}
	return q.last
}

package ingress

import "time"

const (
	longestOutageWait = 2 * time.Second
	// returnSpacing paces the gateways that one validator turns away in an outage.
	returnSpacing = 500 * time.Microsecond
)

// outage sizes the hints of a validator that can take no writes. A brief outage
// gets short hints, so that little is lost after an election. So does one that few
// gateways wait for. But as it lasts and they gather, they are told to stay away
// longer, or their attempts would be a flood of their own.
type outage struct {
	began time.Time // zero while there is none
	// clearAt is when the gateways refused so far would have come back, if spaced out.
	clearAt time.Time

	lastGateway uint32
	lastAt      time.Time
}

// wait is the hint for a gateway, before jitter.
func (o *outage) wait(now time.Time, gateway uint32) time.Duration {
	if o.began.IsZero() {
		o.began = now
	}
	queue := max(o.clearAt.Sub(now), 0)
	if gateway != o.lastGateway || !now.Equal(o.lastAt) { // the writes of one request count once
		queue = min(queue+returnSpacing, longestOutageWait)
		o.clearAt, o.lastGateway, o.lastAt = now.Add(queue), gateway, now
	}
	return max(outageWait, min(queue, now.Sub(o.began)/2))
}

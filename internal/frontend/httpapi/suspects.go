package httpapi

import "time"

// suspectRest is how many times as long as a round of suspects took the next must wait. With
// their answers, they get about a third of the cores, and commits keep the rest.
const suspectRest = 4

// suspects is the connections whose writes have been forgeries. Even refusing a request costs
// most of what checking it does, but a connection that is not read sends no more. Nobody is
// refused, since a proxy may also send genuine writes down it, and one that commits clears it.
type suspects struct {
	queue  queue
	readAt time.Time
}

// readSuspects does not tell the cores of their wait, or forgeries would lower the fair rate.
func (r *rounds) readSuspects(stopping bool) {
	s := &r.suspects
	if len(s.queue) == 0 {
		return
	}
	if now := time.Now(); stopping || !now.Before(s.readAt) {
		r.readFrom(&s.queue, now)
		s.readAt = time.Now().Add(min(suspectRest*time.Since(now), staleAfter))
	}
}

package httpapi

import (
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/shield"
)

const (
	// suspectRest is how many times as long as a round of suspects took the next must wait. With
	// their answers, they get about a third of the cores, and commits keep the rest.
	suspectRest = 4
	// acceptCost is what a new connection takes of a core, in requests.
	acceptCost     = 8
	newcomerMemory = 128
	// mostFraming is far more than TLS adds to a single write. Key updates of that size cost as much as a few requests.
	mostFraming = 512
)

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
		behind := now.Sub(s.queue[0].since) > behindAfter
		r.readFrom(&s.queue, now)
		if s.readAt = time.Now().Add(min(suspectRest*time.Since(now), staleAfter)); behind && r.server.newcomers.suspect() {
			// A forger that gives up connects again.
			r.server.accepts.slow(now, staleAfter, acceptCost*s.readAt.Sub(now)/time.Duration(max(len(r.taken), groupSize)*len(r.server.rounds)))
		}
	}
}

// newcomers follows the first verdicts of new connections. Two updates at once may count as one.
type newcomers struct {
	// lead is of forgeries over commits.
	lead atomic.Int32
}

func (n *newcomers) suspect() bool { return n.lead.Load() > newcomerMemory/2 }

func (n *newcomers) learn(c *client, result *api.Result) {
	if c.judged {
		return
	}
	if shield.IsForgery(result) {
		c.judged = true
		n.lead.Store(min(n.lead.Load()+1, newcomerMemory))
	} else if result.Outcome == api.Committed {
		c.judged = true
		n.lead.Store(max(n.lead.Load()-1, 0))
	}
}

// learn takes the result of a single write.
func (s *Server) learn(c *client, results []api.Result) {
	if s.validators == nil { // an edge's shield has learned it
		c.Standing.Learn(results)
	}
	s.newcomers.learn(c, &results[0])
	c.wasteful = c.wasteful && !shield.ProvesSender(&results[0])
}

func (s *Server) isSuspect(c *client) bool {
	return c.Standing.Suspect() || c.wasteful || !c.judged && s.newcomers.suspect()
}

package httpapi

import (
	"sync/atomic"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
)

// floodMemory outlasts the pauses between the waves in which clients give up.
const floodMemory = time.Second

var errFlooded = hint.Errorf(api.OverCapacity, hint.Vacancy, "this validator's cores are too busy to take a report")

// flood is when the rounds are behind, and clients are giving up. Only a prompt refusal then calms
// a gateway, so other work makes way for the writes. Rounds that are merely behind,
// as when a proxy opens its pool, are left to catch up. journal/floods-of-connections.md has the trials.
type flood struct{ gaveUpAt, seenAt atomic.Pointer[time.Time] }

func within(at *time.Time, now time.Time, span time.Duration) bool {
	return at != nil && now.Sub(*at) < span
}

func (f *flood) noteBehind(now time.Time) {
	if within(f.gaveUpAt.Load(), now, floodMemory) {
		f.seenAt.Store(new(now))
	}
}

// turnsAway is true of a check-in that only brings a backlog's figures up to date. In a flood nearly
// every gateway sends those, and each costs more than a commit, since it is checked alone.
func (f *flood) turnsAway(request *api.CheckIn) bool {
	onlyReports := request.Waiting > 0 && len(request.Expire) == 0 && !request.Moved && request.Resending == 0
	return onlyReports && within(f.seenAt.Load(), time.Now(), floodMemory)
}

// countAnswers takes a number of requests that have ended, and of those whose clients had given up.
func (s *Server) countAnswers(answers, unheard int) {
	if s.Cores != nil {
		s.Cores.Answered(answers, unheard)
	}
	if unheard > 0 {
		s.flood.gaveUpAt.Store(new(time.Now()))
	}
}

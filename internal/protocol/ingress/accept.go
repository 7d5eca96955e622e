package ingress

import (
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

// WriteTimeout is the longest that a write waits for its answer. It is well
// under a proxy's usual timeout.
const WriteTimeout = 5 * time.Second

// accept is the step that takes credit for the candidates that still fit the ceiling, and leaves only those.
func (in *Ingress) accept(a *admission, s *scratch) {
	if in.screenService(a, s); len(s.candidates) == 0 {
		return
	}
	session := in.session
	s.keepPrefix()
	s.keepInOrder(func(c *candidate) bool {
		if session.underCeiling(record.Amount{}, c.amount()) {
			s.accepted += int(c.count)
			session.hold(c)
			return true
		}
		if session.mayReserve(c.amount(), a.now) {
			session.reserve(c.amount(), a.now)
		}
		a.refuseForLoad(c, s)
		return false
	})
	if s.accepted == 0 {
		return
	}
	s.waiting.unanswered, s.waiting.deadline = s.accepted, a.now.Add(WriteTimeout)
	if in.enqueue(s, a.now); s.Order != nil {
		s.waiting.favour = in.gate.Favour(s.candidates[0].gateway, s.Writes[0].Outbox.Source)
		in.chainEnds.note(s.Order, s.accepted)
	}
	in.attempts.added += len(s.candidates)
	in.tally.accepted += uint64(s.accepted)
	in.tally.peak = max(in.tally.peak, session.backlog().Writes)
	if session.due {
		session.due = false
		in.Wake()
	}
}

func invalid(reason api.Reason, field, message string) api.Result {
	return api.Result{Outcome: api.Invalid, Reason: reason, Field: field, Message: message}
}

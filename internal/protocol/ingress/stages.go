package ingress

import (
	"slices"
	"time"

	"github.com/weirlog/weir/internal/protocol/flow"
)

// stageWait is how long writes are waiting anywhere between here and the disks, as of the grant
// that has just come: to be packed, on the link, or for the leader's loop, workers or applier.
func (s *session) stageWait(now time.Time) time.Duration {
	wait := time.Duration(s.grant.ApplierWaitMicros) * time.Microsecond
	if s.grant.Taken == nil {
		return wait
	}
	unavoidable := s.roundTrip
	if now.Sub(s.packedAt) < time.Second {
		unavoidable += flow.GatherEntry(s.commitDelay()) // for which a Forward grows
	}
	count := func(f *forward) {
		if f != nil && len(f.slots) > 0 {
			wait = max(wait, min(now.Sub(f.openedAt), now.Sub(s.heldUntil))-unavoidable)
		}
	}
	count(s.open)
	if i := slices.IndexFunc(s.closed, func(f *forward) bool { return f.search == nil }); i >= 0 { // a search holds up no new write
		count(s.closed[i])
	}
	for i := len(s.sent) - 1; i >= 0 && s.sent[i].first >= *s.grant.Taken; i-- {
		count(s.sent[i])
	}
	return wait
}

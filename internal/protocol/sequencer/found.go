package sequencer

import (
	"slices"

	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/ids"
)

// An ingress may have found a resend among the records that it has applied (ingress/resends.go).
// Those are committed, so they are in this log too, and the leader need not read them again.

func (r *run) foundByIngress() bool {
	found := r.message.FoundAt
	return len(found) > 0 && slices.Max(found[r.from:r.to]) != 0
}

// takeFindings takes a unit that holds its IDs in the pending set.
func (s *Sequencer) takeFindings(w *run, gateways *state.Registry) {
	if w.count() == 1 {
		s.onFound(w, ids.Match{Position: w.message.FoundAt[w.from], SamePayload: true})
		return
	}
	for _, member := range w.loosen() {
		s.route(member, gateways)
	}
}

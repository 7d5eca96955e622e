package ingress

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
)

var late = api.Result{
	Outcome: api.Refused, Reason: api.Late,
	Message: "the gateway's deadline has passed since the time in this ID; another attempt may have committed, so have a check-in expire it",
}

// screenLate rules out the new payments that are overdue, before they take a share or credit. One that may be in the log goes on
// to the leader, so that a late retry gets its usual answer. That tells whether an ID is known, and so must follow the signature check.
func (in *Ingress) screenLate(g *group, s *scratch) {
	deadlines := in.State.Deadlines()
	if !deadlines.Any() {
		return
	}
	timeOfDay := in.DeadlineTime()
	isLate := func(c *candidate) bool {
		return deadlines.Of(c.gateway) != nil && slices.ContainsFunc(s.writes(c.places), func(w api.Write) bool {
			return !w.Void && deadlines.Standing(record.Key{Gateway: c.gateway, ID: w.ID}, timeOfDay).Late()
		})
	}
	first := slices.IndexFunc(s.candidates, func(c candidate) bool { return isLate(&c) })
	if first < 0 {
		return
	}
	in.askIndex(g, s, s.candidates[first:])
	answer, lost := late, in.State.Cluster().GetLostIds()
	s.keep(func(c *candidate) bool {
		if !isLate(c) || !s.isSurelyNew(c, lost) {
			return true
		}
		s.ruleOut(c, &answer)
		answer.Message = "" // only the first has it, to keep the answer small
		return false
	})
}

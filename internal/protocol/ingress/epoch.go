package ingress

import (
	"cmp"

	"github.com/weirlog/weir/api"
)

// A write commits only in the epoch that its sender means. One that was held up across a restore could
// otherwise commit after its sender has made up for it, or ahead of lost writes that it was to follow.

// namedEpoch is zero if a write's request names none.
func (s *scratch) namedEpoch(c *candidate) uint64 {
	if s.Order != nil && s.Order.Epoch != 0 {
		return s.Order.Epoch
	}
	return s.Writes[c.at].Epoch
}

// sessionEpoch is zero while the validator has yet to apply the entry with which its leader began an epoch.
func (in *Ingress) sessionEpoch() uint64 {
	if own := in.State.Cluster().GetEpoch(); own == cmp.Or(in.session.grant.Epoch, own) {
		return own
	}
	return 0
}

func (a *admission) isEpoch(named uint64) bool { return cmp.Or(named, api.FirstEpoch) == a.epoch }

// screenEpochs decides once for a request, unless an edge has made it of several.
func (a *admission) screenEpochs(s *scratch) {
	if s.oneEpoch && len(s.candidates) > 0 && a.isEpoch(s.namedEpoch(&s.candidates[0])) {
		return
	}
	s.keep(func(c *candidate) bool {
		passes := a.isEpoch(s.namedEpoch(c))
		if !passes {
			a.refuseForEpoch(c, s)
		}
		return passes
	})
}

func (a *admission) refuseForEpoch(c *candidate, s *scratch) {
	if a.epoch == 0 {
		a.refuse(c, api.CatchingUp, "", s)
		return
	}
	if a.refuse(c, api.WrongEpoch, "", s); s.namedEpoch(c) == 0 {
		s.Results[c.at].Message = "the log has left its first epoch, and may have lost writes; check yours, and then name the new epoch in " + api.HeaderEpoch
	}
}

package ingress

import (
	"cmp"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/storage/record"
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

// screenEpochs decides once for a request, unless an edge has made it of several.
func (in *Ingress) screenEpochs(s *scratch) {
	var last uint64
	passed := false
	s.keep(func(c *candidate) bool {
		if named := s.namedEpoch(c); !passed || named != last {
			if last, passed = named, in.inEpoch(c, s); !passed {
				in.refuseForEpoch(c, s)
			}
		}
		return passed
	})
}

func (in *Ingress) inEpoch(c *candidate, s *scratch) bool {
	switch named := s.namedEpoch(c); {
	case cmp.Or(named, api.FirstEpoch) == in.sessionEpoch():
		return true
	case named != 0 || in.sessionEpoch() == 0:
		return false
	case s.screened == 0: // a forgery must not hold the level back
		return in.level() < record.Level4
	}
	return in.tolerates(api.OutdatedEpoch, s.Writes[c.at].Gateway)
}

// level is the log's, which the leader may know before this validator has applied it.
func (in *Ingress) level() record.Level {
	return max(in.State.Level(), record.Level(in.lastGrant.GetLevel()))
}

func (in *Ingress) tolerates(what api.Outdated, gateway string) bool {
	return in.level() < record.Level4 && in.State.Tolerates(what, gateway)
}

func (in *Ingress) refuseForEpoch(c *candidate, s *scratch) {
	if in.sessionEpoch() == 0 {
		in.refuse(c, api.CatchingUp, s)
		return
	}
	if in.refuse(c, api.WrongEpoch, s); s.namedEpoch(c) == 0 {
		s.Results[c.at].Message = "the log has left its first epoch, and may have lost writes; check yours, and then name the new epoch in " + api.HeaderEpoch
	}
}

package ingress

import (
	"slices"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/protocol/flow"
)

// clearedSources is how many of one gateway's sources are remembered as no old outbox's.
const clearedSources = 256

// screenOldOutbox refuses a verified request from an outbox of release 0.4.0.
// Its IDs are not derived, and other outboxes count on there being none such after api.Info.UpgradedAt.
//
// Such an outbox sends reports with a source and no time, and has a magic number in every ID. Other programs of that
// release may send the same reports, and one of their IDs in 65,536 has that number, so a single ID
// without it clears that source, as does a void. An outbox that has been upgraded dates its reports.
func (in *Ingress) screenOldOutbox(s *scratch) {
	if len(s.candidates) == 0 {
		return
	}
	gateway, first := s.candidates[0].gateway, &s.Writes[s.candidates[0].at]
	report, cleared := &first.Outbox, in.sendsOtherIDs[gateway]
	if report.Source == 0 || report.TimeUS != 0 || slices.Contains(cleared, report.Source) {
		return
	}
	if slices.ContainsFunc(s.candidates, func(c candidate) bool { return s.Writes[c.at].Void || !hasOldMagic(s.Writes[c.at].ID) }) {
		in.sendsOtherIDs[gateway] = append(cleared[max(len(cleared)+1-clearedSources, 0):], report.Source)
		return
	}
	refusal := flow.Refusal(api.UpgradeNeeded)
	refusal.Message = "the log takes no more transfers from outboxes of release 0.4.0; upgrade this one, and put again the transfers that it then calls lost. " +
		"Any other program should give time_us in its reports"
	s.ruleOutFrom(0, refusal)
}

func hasOldMagic(id api.ID) bool { return string(id[11:13]) == "\x0b\x0c" }

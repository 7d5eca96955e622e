package node

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestOnlyAVoterThatIsKnownToHaveLostItsDataIsExcused(t *testing.T) {
	type counts struct{ present, lost, missing int }
	const own, another = 1, 3
	for name, c := range map[string]struct {
		phase    api.Phase
		id       uint64
		lostData bool
		want     counts
	}{
		"out of reach":             {"", 0, false, counts{missing: 1}},
		"replaying":                {api.PhaseRecovering, own, false, counts{missing: 1}},
		"replaying under a new ID": {api.PhaseRecovering, another, false, counts{missing: 1}},
		"joining":                  {api.PhaseJoining, another, false, counts{lost: 1}},
		"beyond repair":            {api.PhaseRecovering, own, true, counts{lost: 1}},
		"with a damaged end":       {api.PhaseUnproved, own, true, counts{present: 1, lost: 1}},
		"rebooted":                 {api.PhaseUnproved, own, false, counts{present: 1}},
	} {
		var a attendance
		a.add(&wire.Member{Name: "b", Voter: own}, &wire.Pulse{Phase: string(c.phase), RaftId: c.id, LostData: c.lostData})
		if got := (counts{len(a.present), len(a.lost), len(a.missing)}); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

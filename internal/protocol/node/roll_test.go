package node

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/voting"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestOnlyAVoterThatHasGivenUpItsIDIsExcused(t *testing.T) {
	const own, another = 1, 3
	for name, c := range map[string]struct {
		phase    api.Phase
		id       uint64
		lostData bool
		presence voting.Presence
		lost     bool
	}{
		"out of reach":                 {"", 0, false, voting.Away, false},
		"replaying":                    {api.PhaseRecovering, own, false, voting.Away, false},
		"replaying under a new ID":     {api.PhaseRecovering, another, false, voting.Away, false},
		"joining":                      {api.PhaseJoining, another, false, voting.Excused, true},
		"beyond repair":                {api.PhaseRecovering, own, true, voting.Stuck, true},
		"beyond repair under a new ID": {api.PhaseRecovering, another, true, voting.Excused, true},
		"with a damaged end":           {api.PhaseUnproved, own, true, voting.Running, true},
		"rebooted":                     {api.PhaseUnproved, own, false, voting.Running, false},
	} {
		pulse := &wire.Pulse{Phase: string(c.phase), RaftId: c.id, LostData: c.lostData, ReadsLevel: uint32(record.NewestLevel)}
		if got := seatOf(&wire.Member{Name: "b", Voter: own}, pulse); got.Presence != c.presence || got.Lost != c.lost {
			t.Errorf("%s: got %+v, want %+v", name, got, c)
		}
	}
}

// It answers no candidate, so an election that counted on it would never end.
func TestAStuckVoterOfTheReleaseBeforeIsLeftOffTheRoll(t *testing.T) {
	pulse := &wire.Pulse{Phase: string(api.PhaseRecovering), RaftId: 1, LostData: true, ReadsLevel: uint32(record.Level5)}
	if got := seatOf(&wire.Member{Name: "b", Voter: 1}, pulse); got.Presence != voting.Excused || !got.Lost {
		t.Errorf("got %+v", got)
	}
}

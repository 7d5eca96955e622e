package leader

import (
	"log/slog"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/internal/network/wire"
)

type changingRaft struct {
	Raft
	changes, commands int
}

func (r *changingRaft) Propose([]byte) (uint64, bool) {
	r.commands++
	return 101, true
}

func (r *changingRaft) ProposeConfChange(*raftpb.ConfChangeV2) (uint64, bool) {
	r.changes++
	return 101, true
}

// rejoining has three of five vote after a recovery, and d caught up.
func rejoining() (*Leader, *View, *changingRaft) {
	v, raft := healthy(), &changingRaft{}
	for _, m := range v.Roster.Members[3:] {
		m.Voter, m.Recovered = 0, true
	}
	v.Roster.Member("d").Learner, v.peer("d").Voter = 4, false
	return &Leader{options: Options{Raft: raft, Log: slog.New(slog.DiscardHandler)}, returns: returns{}}, v, raft
}

func TestAPromotionWaitsUntilAllBeforeItIsHeld(t *testing.T) {
	l, v, raft := rejoining()
	for _, step := range []struct {
		held, applied uint64
		changes       int
		pauses        bool
	}{{95, 90, 0, true}, {100, 100, 1, true}, {100, 100, 1, true}, {101, 101, 1, false}} {
		if l.heldThrough, v.Applied = step.held, step.applied; step.applied == 101 {
			v.Roster.Member("d").Voter, v.Roster.Member("d").Learner = 4, 0
		}
		if l.changeMembers(v); raft.changes != step.changes || l.promoting != step.pauses {
			t.Fatalf("at %+v it has proposed %d changes, and pauses writes: %v", step, raft.changes, l.promoting)
		}
	}
}

func TestCommandsWaitForAPromotionButNotForEver(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		l, v, raft := rejoining()
		l.heldThrough, l.commands = 95, []command{{stored: &wire.Command{}}}
		wantAfter := func(wait time.Duration, commands int) {
			v.Now = v.Now.Add(wait)
			l.changeMembers(v)
			if l.proposeCommands(v.Now); raft.commands != commands {
				t.Fatalf("stuck %v: it has proposed %d commands and %d changes", stuck, raft.commands, raft.changes)
			}
		}
		wantAfter(0, 0)
		wantAfter(2*time.Second, 0)
		if stuck {
			wantAfter(time.Second, 1)
			continue
		}
		l.heldThrough = 100
		wantAfter(0, 0)
		v.Applied, v.Roster.Member("d").Voter, v.Roster.Member("d").Learner = 101, 4, 0
		wantAfter(0, 1)
	}
}

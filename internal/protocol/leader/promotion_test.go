package leader

import (
	"log/slog"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

type changingRaft struct {
	Raft
	changes int
}

func (r *changingRaft) ProposeConfChange(*raftpb.ConfChangeV2) (uint64, bool) {
	r.changes++
	return 101, true
}

// Three of five vote after a recovery, and d has caught up.
func TestAPromotionWaitsUntilAllBeforeItIsHeld(t *testing.T) {
	v, raft := healthy(), &changingRaft{}
	for _, m := range v.Roster.Members[3:] {
		m.Voter, m.Recovered = 0, true
	}
	v.Roster.Member("d").Learner, v.peer("d").Voter = 4, false
	l := &Leader{options: Options{Raft: raft, Log: slog.New(slog.DiscardHandler)}, returns: returns{}}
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

package state

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// commandIn is nil for an entry that holds none.
func commandIn(e *raftpb.Entry) *wire.Command {
	if data, isCommand := record.CommandOf(e); isCommand {
		if stored := new(wire.Command); proto.Unmarshal(data, stored) == nil {
			return stored
		}
	}
	return nil
}

// EpochIn returns the epoch that an entry begins, whether or not it has committed, or nil.
func EpochIn(e *raftpb.Entry) *wire.Recovery {
	began := commandIn(e).GetBeginEpoch()
	if began != nil {
		began.Entry = &wire.Mark{Index: e.GetIndex(), Term: e.GetTerm()}
	}
	return began
}

// StartsIn returns the starts that an entry admits, whether or not it has committed.
func StartsIn(e *raftpb.Entry) []*wire.Start {
	starts := commandIn(e).GetStarts()
	for _, start := range starts {
		start.Entry = &wire.Mark{Index: e.GetIndex(), Term: e.GetTerm()}
	}
	return starts
}

// noteStarts keeps the latest start of each Raft ID that is in use.
func (s *State) noteStarts(starts []*wire.Start) {
	draft := s.draft()
	inUse := slices.Concat(draft.Conf.GetVoters(), draft.Conf.GetVotersOutgoing(), draft.Conf.GetLearners())
	draft.Starts = append(slices.DeleteFunc(draft.Starts, func(old *wire.Start) bool {
		return !slices.Contains(inUse, old.RaftId) || slices.ContainsFunc(starts, func(s *wire.Start) bool { return s.RaftId == old.RaftId })
	}), starts...)
	s.cluster.Store(draft)
}

package state

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// StartsIn returns the starts that an entry admits, whether or not it has committed.
func StartsIn(e *raftpb.Entry) []*wire.Start {
	var stored wire.Command
	if data, isCommand := record.CommandOf(e); !isCommand || proto.Unmarshal(data, &stored) != nil {
		return nil
	}
	for _, start := range stored.Starts {
		start.Entry = &wire.Mark{Index: e.GetIndex(), Term: e.GetTerm()}
	}
	return stored.Starts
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

package node

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

// A torn write can keep entries and lose the commit index that came with them.
// Raft would then campaign under members that are two changes old.
func TestReplayAppliesAChangeOfMembersThatALaterOneProves(t *testing.T) {
	r := newRig(t)
	r.await("the disk is idle", r.writer.Idle)
	last, stored := r.log.Last(), r.writer.Durable()
	var tail []*raftpb.Entry
	add := func(kind raftpb.EntryType, data []byte) (index uint64) {
		index = last.Index + uint64(len(tail)) + 1
		tail = append(tail, &raftpb.Entry{Index: new(index), Term: new(last.Term), Type: kind.Enum(), Data: data})
		return index
	}
	const fillsTheIndex = 1000
	for position := range uint64(fillsTheIndex) {
		write := record.Record{Key: record.Key{Gateway: 1, ID: api.ID{byte(position >> 8), byte(position)}}, Signature: make([]byte, api.SignatureBytes)}
		data := write.Append(make([]byte, record.RowsHeaderBytes))
		record.PutRowsHeader(data, position+1, 1)
		add(raftpb.EntryNormal, data)
	}
	change, err := state.ConfChange(wire.MemberChange_ADD_LEARNER, &wire.Member{Name: "b"}, 7, 0, 0)
	r.must(err)
	data, err := proto.Marshal(change)
	r.must(err)
	proven := add(raftpb.EntryConfChangeV2, data)
	add(raftpb.EntryConfChangeV2, data)
	r.must(r.log.Append(tail, stored))
	r.must(r.Close())

	r.Node, err = Open(r.options)
	r.must(err)
	r.upkeepStuck = true // so that the index stays full for a while
	r.await("the index is full", r.index.Full)
	for until := r.now.Add(time.Second); r.now.Before(until); {
		r.turn()
	}
	r.upkeepStuck, r.jobs = false, append(r.jobs, r.stuckUpkeep...)
	r.await("Raft starts", func() bool { return r.raft != nil })
	if commit := r.raft.Commit(); commit < proven {
		t.Fatalf("Raft starts from entry %d, and entry %d must have committed", commit, proven)
	}
}

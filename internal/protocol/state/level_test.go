package state

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestTheLevelOnlyRisesAndIsTheCheckpointsFormat(t *testing.T) {
	s := founded(t)
	if s.Level() != record.NewestLevel {
		t.Fatalf("a new log is at level %d", s.Level())
	}
	old := s.Snapshot()
	old.Checkpoint.Cluster.RaisedLevel = 0
	s.Restore(old)
	for _, step := range []struct {
		raiseTo, want record.Level
		refusal       string
	}{
		{record.Level1, record.Level1, ""},
		{record.Level2, record.Level2, ""},
		{record.Level1, record.Level2, ""},
		{record.NewestLevel + 1, record.Level2, "a newer release"},
	} {
		data, err := proto.Marshal(&wire.Command{RaiseLevel: uint32(step.raiseTo)})
		if err != nil {
			t.Fatal(err)
		}
		_, err = s.Apply(&raftpb.Entry{Index: new(s.Index() + 1), Data: record.CommandData(data)})
		if (err != nil) != (step.refusal != "") || err != nil && !strings.Contains(err.Error(), step.refusal) {
			t.Errorf("raising to %d gave %v", step.raiseTo, err)
		}
		if format := s.Snapshot().Checkpoint.Format; s.Level() != step.want || format != uint32(step.want) {
			t.Errorf("raising to %d left level %d and format %d, want %d", step.raiseTo, s.Level(), format, step.want)
		}
	}
}

package state

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestRelease040RefusesACheckpointWhoseKeysAreSuspended(t *testing.T) {
	s := founded(t)
	s.Cluster().RaisedLevel, s.Cluster().KeysSuspended = uint32(record.Level3), true
	if format := s.Snapshot().Checkpoint.Format; format <= uint32(record.Level3) {
		t.Errorf("while the keys are suspended, the format is %d", format)
	}
	mustRun(t, s, api.Command{ConfirmKeys: true})
	if format := s.Snapshot().Checkpoint.Format; format != uint32(record.Level3) {
		t.Errorf("once they are confirmed, the format is %d", format)
	}
}

// That release would not know that the IDs are barred, and would commit one again.
func TestRelease060RefusesACheckpointWithLostIDs(t *testing.T) {
	s := founded(t)
	s.Cluster().RaisedLevel = uint32(record.Level5)
	salvaged := s.Snapshot().WithLostIDs([]int64{1, 2}, 7, 1)
	s.Restore(salvaged)
	if first, later := salvaged.Checkpoint.Format, s.Snapshot().Checkpoint.Format; min(first, later) < uint32(record.Level6) {
		t.Errorf("the salvage's format is %d, and the next is %d", first, later)
	}
}

func TestANewEpochLiftsNoSuspensionThatItInherits(t *testing.T) {
	for _, suspended := range []bool{false, true} {
		s, rights := founded(t), &wire.Rights{TokenSha256: key(1), KeysConfirmed: true}
		s.Cluster().KeysSuspended = suspended
		forced, err := s.Snapshot().Force(Forcing{Index: 1, Epoch: api.LeastDatedEpoch, Members: []*wire.Member{{Name: "a", Voter: 5}}})
		if err != nil {
			t.Fatal(err)
		}
		forced.Grant(rights)
		s.beginEpoch(&wire.Recovery{Epoch: api.LeastDatedEpoch, InLog: true}, rights)
		if recovered, vouched := forced.Checkpoint.Cluster.KeysSuspended, s.Cluster().KeysSuspended; recovered != suspended || vouched != suspended {
			t.Errorf("a suspension of %v is %v after a recovery, and %v after a vouch", suspended, recovered, vouched)
		}
	}
}

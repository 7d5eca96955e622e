package state

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// Old logs must replay alike. No new command is taken at those levels.
func TestOnlyStoredCommandsOfLowLevelsClearWhatTheyLeaveOut(t *testing.T) {
	size, age, waits := new(int64(9)), new(int64(8)), new(true)
	for name, c := range map[string]struct {
		command  api.Command
		keptFrom record.Level
	}{
		"max_bytes":      {api.Command{SetRetention: &api.RetentionChange{MaxSeconds: age, OnlyBackedUp: waits}}, record.Level3},
		"max_seconds":    {api.Command{SetRetention: &api.RetentionChange{MaxBytes: size, OnlyBackedUp: waits}}, record.Level3},
		"only_backed_up": {api.Command{SetRetention: &api.RetentionChange{MaxBytes: size, MaxSeconds: age}}, record.Level2},
		"replica":        {api.Command{AddValidator: &api.AddValidator{Name: "r"}}, record.Level2},
	} {
		for level := record.Level1; level <= record.NewestLevel; level++ {
			cluster := &wire.Cluster{
				RaisedLevel: uint32(level), RetainBytes: *size, RetainSeconds: *age, RetainUntilBackedUp: true,
				Roster: &wire.Roster{Members: []*wire.Member{{Name: "r", Replica: true}}},
			}
			draft := proto.CloneOf(cluster)
			if _, err := new(State).changeCluster(draft, &c.command); err != nil {
				t.Fatal(err)
			}
			if kept := proto.Equal(draft, cluster); kept != (level >= c.keptFrom) || !kept && level >= record.OldestLevelInService {
				t.Errorf("%s at level %d: kept is %v", name, level, kept)
			}
		}
	}
}

func TestAStoredBackedUpCommandStillApplies(t *testing.T) {
	s := founded(t)
	if applied, err := s.applyCommand(1, &wire.Command{Json: []byte(`{"backed_up": {"position": 7}}`)}); err != nil || applied.Err != nil {
		t.Fatal(err, applied.Err)
	}
	if c := s.Cluster(); c.BackedUp != 7 || c.Backup != nil {
		t.Errorf("the state is %v", c)
	}
}

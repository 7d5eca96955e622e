package state

import (
	"testing"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

func TestAValidatorThatStillCatchesUpNeedNotWitnessTheArchive(t *testing.T) {
	for _, c := range []struct {
		level    record.Level
		newcomer *wire.Member
		want     bool
	}{
		{record.Level5, &wire.Member{Name: "v4", Learner: 4}, true},
		{record.Level5, &wire.Member{Name: "v4", Voter: 4}, false},
		{record.Level5, &wire.Member{Name: "v4", Recovered: true}, false},
		{record.Level4, &wire.Member{Name: "v4", Learner: 4}, false},
	} {
		cluster := &wire.Cluster{
			Epoch: 1, RaisedLevel: uint32(c.level), Archive: &wire.Archive{Progress: &wire.ArchiveProgress{Epoch: 1}, Witnesses: []string{"v1", "v2"}},
			Roster: &wire.Roster{Members: []*wire.Member{{Name: "v1", Voter: 1}, {Name: "v2", Voter: 2}, {Name: "v3", Voter: 3}, c.newcomer}},
		}
		if got := Witnessed(cluster) != nil; got != c.want {
			t.Errorf("at level %d, beside %v, witnessed is %t", c.level, c.newcomer, got)
		}
	}
}

package state

import (
	"math"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// Release 0.1.0 must reach the same state from the same entries.
func TestAtTheFirstLevelSafeguardsAreKeptInTheCommand(t *testing.T) {
	listed := func() *wire.Cluster {
		return &wire.Cluster{BackedUp: 7, RetainUntilBackedUp: true, Roster: &wire.Roster{Members: []*wire.Member{{Name: "r", Replica: true}}}}
	}
	for _, completed := range []bool{false, true} {
		cluster := listed()
		retain, move := api.Command{SetRetention: &api.Retention{MaxSeconds: 1}}, api.Command{AddValidator: &api.AddValidator{Name: "r"}}
		if completed {
			KeepSafeguards(&retain, cluster)
			KeepSafeguards(&move, cluster)
		}
		SetRetention(cluster, retain.SetRetention)
		if _, err := addMember(cluster, move.AddValidator); err != nil {
			t.Fatal(err)
		}
		if waits := BackupLimit(cluster) != math.MaxUint64; waits != completed || cluster.Roster.Members[0].Replica != completed {
			t.Errorf("with completed = %v, the state is %v", completed, cluster)
		}
	}
}

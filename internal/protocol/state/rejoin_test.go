package state

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestAReplicaThatIsGivenAVoteAfterARecoveryHoldsUpNoWrite(t *testing.T) {
	founded, err := Found(Founding{LogID: api.LogID{1}, Members: []*wire.Member{{Name: "a", Voter: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	forced, err := founded.Force(Forcing{Index: 1, Epoch: 2, Members: []*wire.Member{{Name: "a", Voter: 2}, {Name: "b", Replica: true}}})
	if err != nil {
		t.Fatal(err)
	}
	cluster := forced.Checkpoint.Cluster
	if _, err := addMember(cluster, &api.AddValidator{Name: "b", Replica: new(false)}); err != nil || AwaitsRejoins(cluster) {
		t.Fatalf("the members are %v, and the command gave %v", cluster.Roster.Members, err)
	}
}

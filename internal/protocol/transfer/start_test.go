package transfer

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/host"
	"github.com/weirlog/weir/internal/protocol/peers"
	"github.com/weirlog/weir/internal/protocol/state"
)

type quietHost struct{ host.Host }

func (quietHost) SetPeers(map[string]string) {}

// Release 0.1.0 raised the epoch at a restore, and listed no recovery.
func TestOnlyARestoredLogMayStartLateOnAMajoritysWord(t *testing.T) {
	now, base := time.Unix(1e9, 0), &wire.Mark{Index: 50}
	roster := &wire.Roster{Members: []*wire.Member{{Name: "a", Voter: 1}, {Name: "b", Voter: 2}, {Name: "dead", Voter: 3}, {Name: "new"}}}
	for epoch, want := range map[uint64]bool{1: false, 2: true} {
		p := &Planner{State: &state.State{}, Peers: peers.New(now, peers.Self{Name: "new"}, quietHost{}, nil)}
		p.State.Restore(state.Snapshot{Checkpoint: &wire.Checkpoint{Cluster: &wire.Cluster{Epoch: epoch, Roster: roster}}})
		p.Peers.Learn(roster)
		for _, m := range roster.Members[:2] {
			p.Peers.OnLinkUp(now, m.Name)
			p.Peers.OnMessage(now, m.Name, wire.Bulk, &wire.Message{Pulse: &wire.Pulse{RaftId: m.Voter, Base: base}})
		}
		if got := p.mayStartAfter(now, base.Index); got != want {
			t.Errorf("in epoch %d it may start late: %t", epoch, got)
		}
	}
}

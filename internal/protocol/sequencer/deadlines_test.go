package sequencer

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/storage/record"
)

// newTimedScript gives the first gateway a deadline of a second, and stops the clocks at 10 s.
func newTimedScript(t *testing.T) *script {
	c := newScript(t)
	c.s.DeadlineTime = func(time.Time) time.Time { return time.UnixMilli(10_000) }
	c.command(api.Command{SetDeadline: &api.SetDeadline{Names: []string{"shop-1"}, MS: 1000}})
	return c
}

func TestAnOverduePaymentIsNeverOrdered(t *testing.T) {
	c, void := newTimedScript(t), datedWrite(1, 8000, "")
	void.Void = true
	c.send("a", datedWrite(1, 8999, "overdue"), datedWrite(1, 9000, "in time"), datedWrite(2, 1, "another gateway's"), writeOf(1, 1, "undated"), void)
	c.commitAll()
	c.expect("a", "#0 late", "#1 committed at 1", "#2 committed at 2", "#3 committed at 3", "#4 committed at 4")
	c.expectDrained()
}

// The validator that asks for the floor has a clock that is ahead of the leader's.
func TestNoPaymentFollowsAFloorThatHasOnlyBeenProposed(t *testing.T) {
	c, raised := newTimedScript(t), false
	var floor []byte
	c.s.Propose = func(data []byte) (uint64, bool) {
		if _, isCommand := record.CommandOf(&raftpb.Entry{Data: data}); isCommand {
			floor, data = data, nil
		}
		return c.propose(data)
	}
	raise := &wire.RaiseFloors{Epoch: api.FirstEpoch, Gateways: []*wire.GatewayDeadline{{Gateway: 1, Floors: []int64{9500, 9500}}}}
	c.s.RaiseFloors(raise, func(ok bool) { raised = ok })
	c.wait(0)
	c.send("a", datedWrite(1, 9500, "behind the proposal"))
	if c.expect("a", "#0 late"); raised {
		t.Fatal("the floor is called raised before it has been applied")
	}

	_, err := c.s.State.Apply(&raftpb.Entry{Index: new(c.s.State.Index() + 1), Data: floor})
	c.must(err)
	c.applyAll()
	c.send("a", datedWrite(1, 9500, "behind the floor"), datedWrite(1, 9501, "above it"))
	c.commitAll()
	if c.expect("a", "#1 late", "#2 committed at 1"); !raised {
		t.Fatal("the floor is never called raised")
	}
	c.expectDrained()
}

// Another validator can apply a gateway's first deadline, and ask for a floor, before the leader has applied it.
func TestNoFloorIsProposedForADeadlineThatTheLeaderHasYetToApply(t *testing.T) {
	c, floors, answers := newTimedScript(t), 0, []bool{}
	c.s.Propose = func(data []byte) (uint64, bool) {
		if _, isCommand := record.CommandOf(&raftpb.Entry{Data: data}); isCommand {
			floors, data = floors+1, nil
		}
		return c.propose(data)
	}
	ask := func() {
		raise := &wire.RaiseFloors{Epoch: api.FirstEpoch, Gateways: []*wire.GatewayDeadline{
			{Gateway: 1, Floors: []int64{8000, 8000}}, {Gateway: 2, Floors: []int64{8000, 8000}},
		}}
		c.s.RaiseFloors(raise, func(raised bool) { answers = append(answers, raised) })
		c.wait(floorsEvery)
	}
	ask()
	c.send("a", datedWrite(2, 8000, "under no deadline yet"))
	c.commitAll()
	if c.expect("a", "#0 committed at 1"); floors != 0 || !slices.Equal(answers, []bool{false}) {
		t.Fatalf("a payment follows %d floors that cover it, and the request for them heard %v", floors, answers)
	}

	c.command(api.Command{SetDeadline: &api.SetDeadline{Names: []string{"shop-2"}, MS: 1000}})
	if ask(); floors != 1 {
		t.Fatalf("%d floors were proposed once the leader had the deadline", floors)
	}
}

// Its asker may not know that a restore has made those IDs exempt.
func TestNoFloorIsRaisedForAnotherEpoch(t *testing.T) {
	c, answers := newTimedScript(t), []bool{}
	raise := &wire.RaiseFloors{Epoch: api.FirstEpoch + 1, Gateways: []*wire.GatewayDeadline{{Gateway: 1, Floors: []int64{9500, 9500}}}}
	c.s.RaiseFloors(raise, func(raised bool) { answers = append(answers, raised) })
	if !slices.Equal(answers, []bool{false}) {
		t.Fatalf("the answers are %v", answers)
	}
}

package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

// restartBeforeACheckpoint starts the node again from a state older than what it has applied.
func (r *rig) restartBeforeACheckpoint() {
	for until := r.now.Add(2 * time.Second); r.now.Before(until); { // the commit index is saved
		r.turn()
	}
	r.must(r.Close())
	r.PowerLoss(rand.New(rand.NewPCG(1, 2)))
	r.upkeepStuck, r.stuckUpkeep = false, nil
	r.start(Options{IndexSpan: 32})
}

func TestABackupGetsNoEntryThatTheStateHasNotSeen(t *testing.T) {
	r := newRig(t)
	r.addGateway()
	r.upkeepStuck = true
	r.write(api.ID{1}, []byte("later"))
	later := r.applied.Index
	r.restartBeforeACheckpoint()

	if !r.Recalling() {
		t.Error("it trusts its checkpoint")
	}
	var got *wire.Fetched
	r.Serve(&wire.Fetch{Piece: wire.Fetch_ENTRIES, At: later}, func(f *wire.Fetched) { got = f })
	if r.await("it answers", func() bool { return got != nil }); len(got.Entries) > 0 {
		t.Errorf("it gave entry %d before it had applied it", later)
	}
	if r.await("it trusts its state", func() bool { return !r.Recalling() }); r.State.Index() < later {
		t.Errorf("it trusts a state as of entry %d", r.State.Index())
	}
}

func TestAValidatorIsNotMovedByAPeerWhoseRemovalItHasYetToReplay(t *testing.T) {
	r := newRig(t)
	r.await("b is added", r.admin(&api.Command{AddValidator: &api.AddValidator{Name: "b", Address: "b:1"}}))
	r.upkeepStuck = true
	r.await("b is to leave", r.admin(&api.Command{RemoveValidator: &api.Named{Name: "b"}}))
	r.await("b is removed", func() bool { return r.wasRemoved("b") })
	r.restartBeforeACheckpoint()
	if r.wasRemoved("b") {
		t.Fatal("the checkpoint has the removal, so this shows nothing")
	}

	r.OnLinkUp("b")
	r.await("it takes writes", func() bool {
		r.OnMessage("b", wire.Bulk, &wire.Message{})
		r.OnMessage("b", wire.Control, &wire.Message{Pulse: &wire.Pulse{RaftId: 7, LogId: r.State.Cluster().LogId, Epoch: 2}})
		return r.Ingress.Ready()
	})
}

func TestAPeerGetsAnEntryForARepairThoughItIsNotKnownToBeCommitted(t *testing.T) {
	r := newRig(t)
	r.await("b is added", r.admin(&api.Command{AddValidator: &api.AddValidator{Name: "b", Address: "b:1"}}))
	r.raft.Machine = resting{r.raft.Machine}
	index, _ := r.raft.Propose(nil)
	r.await("it is stored", func() bool { return r.raft.Durable() >= index })
	r.OnLinkUp("b")
	r.serveFetch("b", &wire.Fetch{Piece: wire.Fetch_ENTRIES, At: index})
	if r.await("it answers", func() bool { return r.fetched != nil }); len(r.fetched.Entries) == 0 {
		t.Error(r.fetched.Error)
	}
}

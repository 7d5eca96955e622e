package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// A forced recovery must know of a trim even if the file with its entry is lost.
func TestATrimIsConfirmedOnlyOnceACheckpointHoldsIt(t *testing.T) {
	r := newRig(t)
	r.addGateway()
	r.write(api.ID{1}, []byte("paid"))
	through := r.applied

	confirmed := r.adminTrimming(&api.Command{Trim: &api.Through{Position: through.Position}}, wire.MarkOf(through))
	r.await("the trim is applied", func() bool { return r.State.Cluster().Trim != nil })
	appliedAt := r.now
	r.await("the trim is confirmed", confirmed)
	if waited := r.now.Sub(appliedAt); waited >= time.Second/2 {
		t.Errorf("the answer waited for %v", waited)
	}
	r.PowerLoss(rand.New(rand.NewPCG(1, 2)))
	saved, err := state.Load(r.Disk)
	r.must(err)
	if trim := saved.Checkpoint.Cluster.Trim.GetPosition(); trim != through.Position {
		t.Fatalf("a trim through %d was confirmed, and the checkpoint has one through %d", through.Position, trim)
	}
}

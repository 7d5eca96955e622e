package node

import (
	"math"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestAPauseExcusesNoSilenceThatFollowsIt(t *testing.T) {
	r := newRig(t)
	r.OnLinkUp("b")
	r.now = r.now.Add(time.Minute)
	r.OnMessage("b", wire.Bulk, &wire.Message{})
	r.OnMessage("b", wire.Control, &wire.Message{Pulse: &wire.Pulse{RaftId: 7}})
	heardAt := r.now
	r.await("it is out of reach", func() bool { return !r.peers.Reachable(r.now, r.peers.Named("b")) })
	if silence := r.now.Sub(heardAt); silence < r.peers.Timeout() || silence > time.Second {
		t.Errorf("the peer was in reach for %v", silence)
	}
}

func TestTheLargestBoundHidesNoFullDisk(t *testing.T) {
	r := newRig(t)
	r.await("the bound is set", r.admin(&api.Command{SetBound: &api.Bound{MaxBacklogBytes: math.MaxInt64}}))
	r.await("the disk counts as full", r.shortOfSpace)
}

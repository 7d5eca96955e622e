package node

import (
	"testing"
	"time"

	"github.com/weirlog/weir/api"
)

func TestTheLogPausesForAFullIndexButNotForEver(t *testing.T) {
	r := newRig(t)
	r.addGateway()
	r.upkeepStuck = true
	for id := 1; !r.index.Full(); id++ {
		r.write(api.ID{byte(id)}, nil)
	}
	r.turn()
	full, began := r.log.Last().Index, r.now
	r.raft.Propose(nil)
	r.await("the log goes on", func() bool { return r.log.Last().Index > full })
	if paused := r.now.Sub(began); paused < 10*time.Second {
		t.Errorf("the log left the disk to the index for %v", paused)
	}
}

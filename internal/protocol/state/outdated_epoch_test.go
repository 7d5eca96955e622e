package state

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/network/wire"
)

func TestOnlyAnEpochOfAnEarlierReleaseToleratesRequestsThatNameNone(t *testing.T) {
	for epoch, want := range map[uint64]bool{1_799_000_000_000: true, NewEpoch(0): false} {
		var s State
		s.cluster.Store(&wire.Cluster{Epoch: epoch})
		if got := s.Tolerates(api.OutdatedEpoch, "shop"); got != want {
			t.Errorf("below level 4, epoch %d tolerates them: %v", epoch, got)
		}
	}
}

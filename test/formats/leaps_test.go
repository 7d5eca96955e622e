//go:build extras

package formats

import (
	"testing"

	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/disk"
)

const leapsFolder = "checkpoint-leaps"

func TestASampleCheckpointThatListsLeapsOfItsDatesStillOpens(t *testing.T) {
	for _, set := range setsWith(t, leapsFolder) {
		dir, err := disk.OpenDir(copyOf(t, set, leapsFolder))
		must(t, err)
		snapshot, err := state.Load(dir)
		must(t, err)
		must(t, dir.Close())
		var s state.State
		s.Restore(snapshot)
		if s.Index() != 23 || s.Gateways.ByName("shop") == nil || s.Date().UnixMilli == 0 || s.Disorder() != nil {
			t.Errorf("%s: it opens as %v", set, s.Snapshot().Checkpoint)
		}
	}
}

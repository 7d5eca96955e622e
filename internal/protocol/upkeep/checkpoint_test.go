package upkeep

import (
	"testing"
	"time"

	"github.com/weirlog/weir/internal/storage/ids"
)

// At this rate the log takes five seconds to reach Options.ReplayBytes.
func TestARestartOnASlowDiskReplaysAboutTwoSecondsOfLog(t *testing.T) {
	r := newRig(t, referenceDisk, 0)
	r.writesPerTick = 8
	for range 30 {
		r.run(time.Second / 3)
		index, err := ids.Open(r.Disk, r.reader.Source(), ids.Options{Span: span})
		r.must(err)
		applied := r.situation.Applied
		unsaved := time.Duration(applied.Index-r.Checkpointed()) * tick
		unindexed := time.Duration(applied.Position-index.Covered()) / time.Duration(r.writesPerTick) * tick
		if max(unsaved, unindexed) > 2*time.Second {
			t.Fatalf("the checkpoint is %v behind, and the index %v", unsaved, unindexed)
		}
	}
}

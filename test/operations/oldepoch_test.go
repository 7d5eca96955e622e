//go:build extras

package operations

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// A leader that wakes from a freeze says that it takes writes, until it next checks its quorum.
func TestALoneOldLeaderEndsNoRecovery(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(batchWrites)
	s.must(s.Stop(s.context(), 0, 1, 2))
	s.weir("recover", "--config", s.ConfigPath(0), "--yes")
	s.must(s.Restart(1, 2))
	frozen, emptied := 1, 2
	if s.await(1, "a leader", func(status api.Status) bool { return status.Ready && status.Leader != "" }).Leader == s.Name(2) {
		frozen, emptied = 2, 1
	}
	s.must(s.Pause(frozen))
	s.must(s.Wipe(emptied))
	s.nameEpochOf(0)
	s.must(s.Restart(0))
	s.await(0, "the lead", func(status api.Status) bool { return status.Phase == api.PhaseLeader })

	s.must(s.Resume(s.context(), frozen))
	s.awaitWordOf(frozen, 0)
	s.awaitWordOf(0, frozen)
	s.must(s.Restart(emptied))
	s.awaitVotes(2)
	s.write(batchWrites, 0, emptied)
	s.checkLog(0, emptied)
}

//go:build extras

package operations

import (
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
)

func TestARestoredLogThatStartsLateTakesAJoinerWhileAVoterIsDown(t *testing.T) {
	t.Parallel()
	s, all, backup := startAtLevel3(t), upTo(5), filepath.Join(t.TempDir(), "backup")
	s.write(1000)
	s.trim(900, all...)
	s.backUp(backup)
	for _, i := range all {
		s.must(s.Wipe(i))
	}
	s.restoreBy030(backup, "--all-history") // which leaves no trim point at the log's start
	s.must(s.Restart(all...))
	s.awaitVoters(all...)
	if first := s.status(0).FirstPosition; first == 1 {
		t.Fatal("the restored log starts at the beginning")
	}
	s.must(s.Kill(4))
	s.must(s.Wipe(3))
	s.must(s.Restart(3))
	s.await(3, "its vote", func(status api.Status) bool {
		return status.Phase == api.PhaseFollower || status.Phase == api.PhaseLeader
	})
}

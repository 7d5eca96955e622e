//go:build extras

package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// After a restore of all history the log has no trim point, though it may start late.
func TestASalvageUndoesNothingBeforeARestoredLogsStart(t *testing.T) {
	inEachFormat(t, func(t *testing.T, s *site, first string) {
		second := filepath.Join(t.TempDir(), "second")
		s.weir("retention", "--remember-ids", "forever", "--yes")
		h := s.extend(nil, 600, client.NewID)
		s.trim(500, 0)
		s.backUp(first)
		s.weir("restore", first, "--config", s.wiped(), "--all-history")
		s.startAgain()
		trimmed := s.status(0).FirstPosition - 1
		for range 3 {
			h = s.extend(h, 200, client.NewID)
			s.backUp(second)
		}
		s.must(os.Remove(s.recordFiles(second)[0]))

		s.weir("restore", second, "--config", s.wiped(), "--salvage")
		if kept := s.startAgain(); kept != trimmed || trimmed == 0 {
			t.Fatalf("the log began after position %d, and the salvage undid all after %d", trimmed, kept)
		}
		if barred := s.checkEpoch(h[:trimmed], trimmed); barred > 0 {
			t.Fatalf("%d writes are barred", barred)
		}
	})
}

func TestALogThatIsRestoredWithALateStartIsReadWithNoLeader(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	s.write(1000)
	s.trim(900, 0, 1, 2)
	s.backUp(dir)
	s.must(s.Wipe(0, 1, 2))
	s.weir("restore", dir, "--config", s.ConfigPath(0), "--all-history")
	s.must(s.Restart(0, 1, 2))
	s.awaitVoters(0, 1, 2)
	status := s.status(0)
	s.must(s.Stop(s.context(), 0, 1, 2))
	s.must(s.Restart(0))
	s.await(0, "the replay", func(now api.Status) bool {
		lacksAVote := func(v api.PeerStatus) bool { return !v.Voter }
		return now.LastPosition == status.LastPosition && len(now.Validators) == 3 && !slices.ContainsFunc(now.Validators, lacksAVote)
	})
	page, err := s.client(0).Read(s.context(), client.Query{MinPosition: 1, Epoch: status.Epoch})
	if s.must(err); status.FirstPosition == 1 || page.Records[0].Position != status.FirstPosition {
		t.Fatalf("the log starts at position %d, and a read at %d", status.FirstPosition, page.Records[0].Position)
	}
}

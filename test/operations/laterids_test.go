//go:build extras

package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// awaitFile waits until the first validator's folder has a file that matches.
func (s *site) awaitFile(pattern string) {
	s.t.Helper()
	s.await(0, pattern, func(api.Status) bool {
		found, _ := filepath.Glob(filepath.Join(s.DataDir(0), pattern))
		return len(found) > 0
	})
}

const firstRun = "ids-derived-exact-0000000000000001-0000000000000512"

// With its first run unreadable, the index seems to end before the log does.
func TestARecoveryDropsLaterIDsBehindAGapInTheIndex(t *testing.T) {
	t.Parallel()
	for name, passes := range map[string]bool{"the damage lasts": false, "the damage passes": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, cluster.Options{Validators: 1})
			h := s.extend(nil, 600, client.NewID)
			s.awaitFile("ids-derived-tops")
			s.awaitFile(firstRun)
			s.must(s.Stop(s.context(), 0))
			run := filepath.Join(s.DataDir(0), firstRun)
			info, err := os.Stat(run)
			s.must(err)
			s.must(flipBit(run, info.Size()-1))
			s.damage(s.DataDir(0), 300)
			s.weir("recover", "--config", s.ConfigPath(0), "--yes", "--drop-from-damage")
			if _, err := os.Stat(run); passes && err == nil {
				s.must(flipBit(run, info.Size()-1))
			}
			h = s.extend(h[:s.startAgain()], 800, client.NewID)
			s.awaitFile("ids-derived-*-0000000000001024")
			for i, e := range s.resend(h) {
				if !e.Committed() || e.Result.Position != h[i].Result.Position {
					t.Fatalf("the retry of position %d got %+v", h[i].Result.Position, e.Result)
				}
			}
		})
	}
}

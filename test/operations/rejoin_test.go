//go:build extras

package operations

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// checkNoWrite fails if a validator acknowledges a write.
func (s *site) checkNoWrite(node int, when string) {
	s.t.Helper()
	cfg, entry := s.config(node), s.newEntries(1)[0]
	cfg.Epoch = s.status(node).Epoch
	g, err := s.connect(cfg).Gateway(s.key)
	s.must(err)
	if err := g.TryWrite(s.context(), entry); err == nil || entry.Committed() {
		s.t.Fatalf("%s, a write got %+v", when, entry.Result)
	}
}

func (s *site) awaitVotes(count int) {
	s.t.Helper()
	s.await(0, "the promotions", func(status api.Status) bool {
		voters := 0
		for _, v := range status.Validators {
			if v.Voter && v.Current {
				voters++
			}
		}
		return voters == count
	})
}

func TestARestoredClusterCommitsOnlyOnAMajorityOfItsValidators(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 5}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	s.must(s.Wipe(upTo(5)...))
	s.weir("restore", dir, "--config", s.ConfigPath(0))
	s.must(s.Restart(0, 1, 2))
	s.awaitVotes(3)
	if s.status(0).Ready {
		t.Error("it says that it is ready, and takes no writes")
	}
	s.must(s.Kill(2))
	s.checkNoWrite(0, "with two of five running")
	s.await(0, "the reason", func(status api.Status) bool { return strings.Contains(status.Waiting, "until 4 validators vote") })

	// Four voters commit on three.
	s.must(s.Restart(2, 3))
	s.awaitVotes(4)
	s.write(batchWrites, 0)
	s.must(s.Kill(3))
	s.write(batchWrites, 0)

	// The removal of a voter waits for that of the absent validator, and stops no write.
	s.weir("validator", "remove", "v4")
	s.write(5*batchWrites, 0)
	if listed := s.status(0).Validators; len(listed) != 5 {
		t.Fatalf("two of the rest would be no majority, and the validators are now %+v", listed)
	}
	s.weir("validator", "remove", "v5")
	s.awaitVoters(0, 1, 2)

	// One that is added later holds nothing up while it is absent, and a lost disk is replaced as ever.
	s.weir("validator", "add", "v6", "127.0.0.1:1")
	s.must(s.Wipe(2))
	s.write(batchWrites, 0, 1)
	s.must(s.Restart(2))
	s.weir("validator", "remove", "v6")
	s.awaitVoters(0, 1, 2)
	s.checkLog(0, 1, 2)
}

func TestReplacingAValidatorThatNeverRejoinedStopsNoWrite(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.recoverAlone()
	s.must(s.Wipe(1))
	s.must(s.Restart(1))
	s.awaitVotes(2)
	_, err := s.AddValidator(s.context(), false)
	s.must(err)
	s.awaitVotes(3)
	if status := s.status(0); strings.Contains(status.Waiting, "after a recovery") {
		t.Fatal(status.Waiting)
	}
	s.write(batchWrites, 0)
}

func TestAKeyCanBeRotatedBeforeARecoveredClusterWrites(t *testing.T) {
	t.Parallel()
	s, next := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "next.key")
	s.write(batchWrites)
	s.recoverAlone()
	s.weir("gateway", "keygen", "shop", "--out", next)
	s.weir("gateway", "rotate", "shop", "--key", next)
	s.must(s.Wipe(1, 2))
	s.must(s.Restart(1, 2))
	s.awaitVoters(0, 1, 2)
	s.checkNoWrite(0, "under the old key")
}

// recoverAlone stops a cluster of three, and starts the first validator in a new epoch.
func (s *site) recoverAlone(flags ...string) {
	s.t.Helper()
	s.must(s.Stop(s.context(), 0, 1, 2))
	s.weir(append([]string{"recover", "--config", s.ConfigPath(0), "--yes"}, flags...)...)
	s.must(s.Restart(0))
	s.await(0, "the lead", func(status api.Status) bool { return status.Phase == api.PhaseLeader })
}

//go:build extras

package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/operator/folder"
)

// nameEpochOf gives the epoch of a stopped validator's folder to every empty one, as join_epoch.
func (s *site) nameEpochOf(i int) {
	s.t.Helper()
	s.JoinEpoch(weirJSON[folder.Verdict](s, "verify", s.DataDir(i)).Epoch)
}

// awaitWordOf waits until the status of one validator speaks of the epoch of another.
func (s *site) awaitWordOf(i, other int) api.Status {
	s.t.Helper()
	epoch := s.await(other, "its log", func(status api.Status) bool { return status.Epoch != 0 }).Epoch
	return s.await(i, "word of the other epoch", func(status api.Status) bool {
		return strings.Contains(status.Waiting, fmt.Sprint(s.Name(other), " is in epoch ", epoch))
	})
}

func TestAStrayRestoreStopsNoValidatorAndMisleadsNoClient(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	s.must(s.Stop(s.context(), 0, 1, 2)) // to the restore, that is the same as out of reach
	s.weir("restore", dir, "--config", s.wiped())

	// One of the others meets it alone, and with no leader.
	s.must(s.Restart(0, 1))
	s.awaitWordOf(1, 0)
	s.must(s.Restart(2))
	s.write(batchWrites, 1, 2)

	c, entry := s.client(0, 1, 2), s.newEntries(1)[0]
	g, err := c.Gateway(s.key)
	s.must(err)
	s.must(g.Write(s.context(), entry))
	if s.must(s.enter(entry)); entry.Epoch != api.FirstEpoch {
		t.Fatalf("a write committed in epoch %d", entry.Epoch)
	}

	s.await(0, "word that the others work", func(status api.Status) bool { return status.Short })
	s.refused("in another epoch", "read", "--min-position", "1", "--endpoint", s.URL(0), "--timeout", "1s")
	s.refused("in another epoch", "gateway", "revoke", "shop", "--endpoint", s.URL(0), "--timeout", "1s")
	if overview := weirJSON[api.Status](s, "status"); overview.Epoch != api.FirstEpoch {
		t.Fatalf("the status is that of %s", overview.Validator)
	}

	// Empty, it joins the epoch that takes writes.
	s.wiped()
	s.must(s.Restart(0))
	s.awaitVoters(0, 1, 2)
	s.checkLog(0, 1, 2)
}

func TestAnEmptyValidatorJoinsNeitherOfTwoEpochsUntilOneIsNamed(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(batchWrites)
	s.must(s.Stop(s.context(), 0, 1, 2))
	for _, i := range []int{0, 2} {
		s.weir("recover", "--config", s.ConfigPath(i), "--yes")
	}
	s.must(s.Wipe(1))
	s.must(s.Restart(0, 1, 2))
	for _, other := range []int{0, 2} {
		if epoch := s.awaitWordOf(1, other).Epoch; epoch != 0 {
			t.Fatalf("it has taken up epoch %d", epoch)
		}
	}
	s.JoinEpoch(s.status(0).Epoch)
	s.must(s.Stop(s.context(), 1))
	s.must(s.Restart(1))
	s.awaitVotes(2)
	s.write(batchWrites, 0, 1)
	s.checkLog(0, 1)
	if other := s.status(2); other.Ready || !other.EpochUnconfirmed {
		t.Fatalf("the other epoch's validator says %+v", other)
	}
}

func TestARemovedValidatorsRecoveryMovesNoMember(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 4})
	s.write(batchWrites)
	s.must(s.Stop(s.context(), 3))
	whileAMember := s.copyOf(s.DataDir(3))
	s.weir("validator", "remove", s.Name(3))
	for _, i := range upTo(3) {
		s.await(i, "the removal", func(status api.Status) bool { return len(status.Validators) == 3 })
	}
	s.write(batchWrites, 0, 1, 2)

	s.must(s.Stop(s.context(), 0, 1, 2))
	s.must(s.Wipe(2, 3))
	s.must(os.CopyFS(s.DataDir(3), os.DirFS(whileAMember)))
	s.weir("recover", "--config", s.ConfigPath(3), "--yes")
	s.must(s.Restart(2, 3))
	if epoch := s.awaitWordOf(2, 3).Epoch; epoch != 0 {
		t.Fatalf("the member that lost its disk has taken up epoch %d", epoch)
	}
	s.must(s.Restart(0, 1))
	s.awaitVoters(0, 1, 2)
	s.write(batchWrites, 0, 1, 2)
	s.checkLog(0, 1, 2)
}

func TestAFolderOfAnotherRestoreStopsNoWorkingCluster(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	s.restore(s.copyOf(dir), s.ledger)
	given := s.status(2).Epoch
	s.must(s.Stop(s.context(), 2))
	s.must(s.Wipe(0, 1))
	s.weir("restore", dir, "--config", s.ConfigPath(1))
	s.nameEpochOf(1)
	s.must(s.Restart(0, 1, 2))
	s.awaitVotes(2)
	s.awaitWordOf(2, 1)
	s.write(batchWrites, 0, 1)
	s.checkLog(0, 1)
	if info := s.status(0).Info; info.Epoch == given || slices.ContainsFunc(info.Recoveries, func(r api.Recovery) bool { return r.FromEpoch == given }) {
		t.Fatalf("the first restore began epoch %d, and the second %+v", given, info.Recoveries)
	}
}

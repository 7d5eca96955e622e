//go:build extras

package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
)

func TestARestoredValidatorYieldsToTheClusterThatItMissed(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	s.must(s.Stop(s.context(), 0, 1, 2)) // to the restore, that is the same as out of reach
	s.weir("restore", dir, "--config", s.wiped())
	s.must(s.Restart(1, 2))
	s.write(batchWrites, 1, 2)

	s.refused("still takes writes", "serve", "--config", s.ConfigPath(0))
	s.write(batchWrites, 1, 2)
	s.checkLog(1, 2)

	// A supervisor starts it again, at a moment when the others have no leader.
	s.must(s.Stop(s.context(), 1, 2))
	s.refused("still takes writes", "serve", "--config", s.ConfigPath(0))

	// The operator may still give their writes up.
	s.weir("recover", "--config", s.ConfigPath(0), "--yes")
	s.must(s.Wipe(1, 2))
	s.must(s.Restart(0, 1, 2))
	s.awaitVoters(0, 1, 2)
}

// Release 0.3.0 exits at any word of a higher epoch, so it must hear none.
func TestAStrayRestoreStopsNoValidatorOfTheLastRelease(t *testing.T) {
	t.Parallel()
	asOld := fmt.Sprintf(`exec %q serve --config "$1"`, release030.build(t))
	for name, third := range map[string]string{"in the midst of an upgrade": "", "before an upgrade": asOld} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
			s.write(batchWrites)
			s.backUp(dir)
			s.must(s.Stop(s.context(), 0, 1, 2))
			s.weir("restore", dir, "--config", s.wiped())
			old, other := s.serve(s.ConfigPath(1), asOld, nil), s.serve(s.ConfigPath(2), third, nil)
			s.write(batchWrites, 1, 2)
			time.Sleep(5 * time.Second) // their link must have lasted

			restored := s.serve(s.ConfigPath(0), "", nil)
			select {
			case <-old.exited:
				t.Fatal("the live majority was stopped")
			case <-restored.exited:
			case <-s.context().Done():
			}
			if !restored.said("still takes writes") {
				t.Fatal("the restored validator did not yield")
			}
			s.write(batchWrites, 1, 2)

			// With no majority beside it, its folder is an old one.
			s.must(errors.Join(old.Process.Kill(), other.Process.Kill()))
			<-old.exited
			<-other.exited
			s.weir("recover", "--config", s.ConfigPath(2), "--yes")
			s.must(s.Restart(2))
			old = s.serve(s.ConfigPath(1), asOld, nil)
			select {
			case <-old.exited:
			case <-s.context().Done():
			}
			if !old.said("recovered by force") {
				t.Fatal("the old folder still runs")
			}
		})
	}
}

func TestAMajorityOfOldFoldersOnTheLastReleaseUndoesNoRecovery(t *testing.T) {
	t.Parallel()
	s, asOld := start(t, cluster.Options{}), fmt.Sprintf(`exec %q serve --config "$1"`, release030.build(t))
	s.write(batchWrites)
	s.recoverAlone()
	for _, old := range []*stray{s.serve(s.ConfigPath(1), asOld, nil), s.serve(s.ConfigPath(2), asOld, nil)} {
		select {
		case <-old.exited:
		case <-s.context().Done():
		}
		if !old.said("recovered by force") {
			t.Fatal("an old folder still runs")
		}
	}
	s.status(0)
}

// A leader that wakes from a freeze believes for a moment that it still has its majority.
func TestALoneOldLeaderEndsNoRecovery(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(batchWrites)
	s.must(s.Stop(s.context(), 0, 1, 2))
	s.weir("recover", "--config", s.ConfigPath(0), "--yes")
	old := map[string]*stray{s.Name(1): s.serve(s.ConfigPath(1), "", nil), s.Name(2): s.serve(s.ConfigPath(2), "", nil)}
	leader := s.await(1, "a leader", func(status api.Status) bool { return status.Ready && status.Leader != "" }).Leader
	frozen := old[leader]
	s.must(frozen.Process.Signal(syscall.SIGSTOP))
	delete(old, leader)
	for _, follower := range old {
		s.must(follower.Process.Kill())
		<-follower.exited
	}
	s.must(s.Restart(0))
	s.await(0, "the lead", func(status api.Status) bool { return status.Phase == api.PhaseLeader })

	s.must(frozen.Process.Signal(syscall.SIGCONT))
	// It runs for some seconds more, and an empty validator that hears only it must not copy its epoch.
	emptied := 2
	if leader == s.Name(2) {
		emptied = 1
	}
	for deadline := time.Now().Add(patience); !frozen.said("in a later epoch"); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the old leader did not see that it is outranked")
		}
	}
	s.must(s.Wipe(emptied))
	s.must(s.Pause(0))
	s.must(s.Restart(emptied))
	time.Sleep(time.Second)
	if epoch := s.status(emptied).Epoch; epoch != 0 {
		t.Fatalf("the empty validator has taken epoch %d", epoch)
	}
	s.must(s.Resume(s.context(), 0))
	select {
	case <-frozen.exited:
	case <-s.context().Done():
		t.Fatal("the old leader still runs")
	}
	if s.awaitVotes(2); !frozen.said("recovered by force") {
		t.Fatal("the old leader stopped for another reason")
	}
}

func TestAnEmptyValidatorCopiesNoFolderThatHasMetALaterEpoch(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(batchWrites)
	s.recoverAlone()
	s.must(s.Wipe(1))
	old := s.serve(s.ConfigPath(2), "", nil)
	for deadline := time.Now().Add(patience); !old.said("in a later epoch"); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the old folder did not meet the recovered one")
		}
	}
	s.must(s.Pause(0))
	s.must(s.Restart(1))
	old.awaitFailure(t)
	if epoch := s.status(1).Epoch; epoch != 0 {
		t.Fatalf("it has taken epoch %d", epoch)
	}
	s.must(s.Resume(s.context(), 0))
	s.awaitVotes(2)
}

// Nothing tells the second restore of the first, so its epoch is the lower.
func TestOneFolderOfAHigherEpochStopsNoWorkingCluster(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	s.restore(s.copyOf(dir), s.ledger, "--epoch-above", fmt.Sprint(time.Now().Add(time.Hour).UnixMilli()))
	s.must(s.Stop(s.context(), 2))
	s.must(s.Wipe(0, 1))
	s.weir("restore", dir, "--config", s.ConfigPath(1))
	s.must(s.Restart(0, 1))
	s.awaitVotes(2)
	s.write(batchWrites, 0, 1)

	s.refused("still takes writes", "serve", "--config", s.ConfigPath(2))
	s.write(batchWrites, 0, 1)
	s.checkLog(0, 1)
}

func TestASecondRestoreOnAnotherHostGetsAHigherEpoch(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Options{Validators: 1}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	s.restore(dir, s.ledger, "--epoch-above", fmt.Sprint(time.Now().Add(time.Hour).UnixMilli()))
	first := s.status(0).Epoch
	s.must(os.Remove(s.ConfigPath(0) + ".epoch"))
	s.restore(dir, s.ledger)
	if second := s.status(0).Epoch; second <= first {
		t.Fatalf("epoch %d was followed by %d", first, second)
	}
}

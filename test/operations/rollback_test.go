//go:build extras

package operations

import (
	"context"
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestAForkedSoleVoterIsShownUpByABackupAndByAReplica(t *testing.T) {
	t.Parallel()
	s, backup := start(t, cluster.Options{Validators: 1}), t.TempDir()
	replica, err := s.AddValidator(s.context(), true)
	s.must(err)
	restart := func() {
		s.must(s.Restart(0))
		s.must(s.WaitReady(s.context(), 0))
	}
	s.await(replica, "its place", func(status api.Status) bool { return status.Phase == api.PhaseReplica })
	s.write(batchWrites, 0)
	s.weir("backup", backup)
	s.must(s.Stop(s.context(), 0))
	rollBack, last := clustertest.Snapshot(t, s.DataDir(0)), s.last()
	restart()
	s.write(batchWrites, 0)
	s.weir("backup", backup)
	s.await(replica, "every write", func(status api.Status) bool { return status.LastPosition == s.last() })
	s.must(s.Stop(s.context(), 0, replica))

	// Alone, it writes until its counter has passed the replica's note, and then starts again.
	rollBack()
	restart()
	s.ledger = s.through(last)
	s.write(batchWrites, 0)
	s.weir("gateway", "weight", "shop", "2") // in the place of the backup's report, so that the two logs have one shape
	for range 30 {
		s.write(batchWrites, 0)
	}
	s.must(s.Stop(s.context(), 0))
	restart()

	if output, code := s.run("backup", backup); code <= 0 || !strings.Contains(output, "gone back in time") {
		t.Errorf("a backup of the other log ended with code %d:\n%s", code, output)
	}
	s.must(s.Stop(s.context(), 0))
	s.must(s.Restart(replica))
	held := s.await(replica, "its log", func(status api.Status) bool { return status.Phase == api.PhaseChecking }).LastPosition
	if output, code := s.run("serve", "--config", s.ConfigPath(0)); code <= 0 || !strings.Contains(output, "held the only vote") {
		t.Errorf("the voter ended with code %d:\n%s", code, output)
	}
	if now := s.status(replica).LastPosition; now != held {
		t.Errorf("the replica has followed position %d with another log's records, through %d", held, now)
	}
}

// readOnce gives a validator a second to answer. With a minPosition the read is not linearizable.
func (s *site) readOnce(i int, minPosition uint64) error {
	cfg := s.config(i)
	cfg.Timeout = time.Second
	ctx, cancel := context.WithTimeout(s.context(), 2*time.Second)
	defer cancel()
	_, err := s.connect(cfg).Read(ctx, client.Query{From: 1, MinPosition: minPosition})
	return err
}

func TestAValidatorThatHasMetAForkServesNoRecords(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.awaitVoters(0, 1, 2)
	clustertest.Fork(t, s.Cluster, func() {
		for range 10 {
			s.answerTo(datedID(0))
		}
	})
	for _, i := range []int{1, 2} {
		s.await(i, "the fork", func(status api.Status) bool { return len(status.ForkedFrom) > 0 })
	}
	if s.readOnce(1, 1) == nil {
		t.Error("the validator that is alone with its log has served it")
	}
	if output, _ := s.run("status"); !strings.Contains(output, "FORKED") {
		t.Error(output)
	}
}

// Its folder looks the same as a snapshot of itself, on which the cluster has long since moved on.
func TestARecoveredValidatorVouchesForNothingWhileItIsAlone(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(batchWrites)
	s.must(s.Stop(s.context(), 0, 1, 2))
	s.weir("recover", "--config", s.ConfigPath(0), "--yes")
	s.must(s.Restart(0))
	s.await(0, "the lead", func(status api.Status) bool { return status.Phase == api.PhaseLeader })
	for _, command := range [][]string{ // all that neither changes the members nor takes a right away
		{"token", "add", "late", "--role", "admin"},
		{"gateway", "add", "other", base64.StdEncoding.EncodeToString(seededKey("other", 1).PublicKey())},
		{"gateway", "weight", "shop", "2"},
		{"gateway", "list"},
		{"bound", "--max-backlog", "5000"},
		{"retention", "--max-age", "30d", "--yes"},
		{"trim", "--through", "1", "--yes"},
		{"backup", t.TempDir()},
		{"leader", "move", "v1"},
	} {
		s.refused("only voter", append(command, "--timeout", "1s")...)
	}
	s.checkNoWrite("while it is alone")
	if s.readOnce(0, 0) == nil {
		t.Error("it has served a linearizable read")
	}
	s.weir("validator", "remove", "v2")
	s.weir("validator", "remove", "v3")
	s.await(0, "a cluster of one", func(status api.Status) bool { return len(status.Validators) == 1 })
	s.weir("token", "add", "late", "--role", "admin")
}

func TestRightsCanBeTakenAwayBeforeARecoveredClusterWrites(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.weir("token", "add", "leaver", "--role", "admin")
	s.write(batchWrites)
	s.recoverAlone("--keep-tokens", "founder,leaver")
	s.weir("token", "remove", "leaver")
	_, err := s.Admin(s.context(), api.Command{RetireKeys: &api.Named{Name: "shop"}})
	s.must(err)
	s.weir("gateway", "revoke", "shop")

	s.must(s.Wipe(1, 2))
	s.must(s.Restart(1, 2))
	s.awaitVoters(0, 1, 2)
	if tokens := s.weir("token", "list"); strings.Contains(tokens, "leaver") {
		t.Errorf("the removed token is still listed:\n%s", tokens)
	}
	entry := s.newEntries(1)[0]
	if err := s.gateway(s.key, 0).Write(s.context(), entry); err == nil {
		t.Errorf("the revoked key got %+v", entry.Result)
	}
}

// A paused validator's host still accepts connections, so it looks like one whose handshake is crossing an ocean.
func TestAStartingMajorityWaitsForALinkThatIsBeingMade(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.awaitVoters(0, 1, 2)
	s.must(s.Kill(0, 1))
	s.must(s.Pause(2))
	began := time.Now()
	s.must(s.Restart(0, 1))
	s.must(s.WaitReady(s.context(), 0, 1))
	if waited := time.Since(began); waited < 2700*time.Millisecond {
		t.Errorf("they went on after %v, too soon to have heard a voter that is 600 ms away", waited)
	}
	s.must(s.Resume(s.context(), 2))
}

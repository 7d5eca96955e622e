//go:build extras

package operations

import (
	"context"
	"encoding/base64"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// expectUnproved requires that a validator names those that the cluster waits for, and takes no write and gives no record.
func (s *site) expectUnproved(i int, awaited ...string) {
	s.t.Helper()
	s.await(i, "who is missing", func(status api.Status) bool {
		return status.Phase == api.PhaseUnproved && slices.Equal(status.Awaited, awaited)
	})
	ctx, cancel := context.WithTimeout(s.context(), 2*time.Second)
	defer cancel()
	if entry := s.newEntries(1)[0]; s.gateway(s.key, i).Write(ctx, entry) == nil {
		s.t.Fatalf("a write got %+v", entry.Result)
	}
	if s.readOnce(i, 1) == nil {
		s.t.Fatal("it has served records")
	}
}

func TestARolledBackVoterErasesNoWriteWhileItsOtherHolderIsDown(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(batchWrites)
	s.must(s.Kill(2))
	s.must(s.Stop(s.context(), 1))
	rollBack := clustertest.Snapshot(t, s.DataDir(1))
	s.must(s.Restart(1))
	s.write(batchWrites, 0, 1)
	s.must(s.Kill(0, 1))
	rollBack()
	s.must(s.Restart(1, 2))
	s.expectUnproved(1, "v1")

	s.must(s.Restart(0))
	s.awaitVoters(0, 1, 2)
	s.checkLog(0, 1, 2)
	if epoch := s.status(1).Epoch; epoch != 1 {
		t.Errorf("the epoch is %d", epoch)
	}
}

func TestAFormerHostsMarkerErasesNoWrite(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(batchWrites)
	s.must(s.Stop(s.context(), 1))
	rollBack := clustertest.Snapshot(t, s.DataDir(1))
	otherHost, err := os.MkdirTemp("/dev/shm", "weir-test-") //nolint:usetesting // it must be in memory
	if err != nil {
		t.Skipf("there is no folder in memory: %v", err)
	}
	defer os.RemoveAll(otherHost)
	moved := s.serve(s.ConfigPath(1)+".moved", `{ cat "${1%.moved}"; echo 'runtime_dir: `+otherHost+`'; } > "$1"`, nil)
	s.awaitVoters(0, 1, 2)
	s.must(s.Kill(2))
	s.write(batchWrites, 0, 1)
	s.must(s.Kill(0))
	s.must(moved.Process.Kill())
	if <-moved.exited; !moved.said("disk is unproved") {
		t.Fatal("the other host had the marker")
	}

	// Neither of these two holds the last writes, and the markers of both match.
	rollBack()
	back := s.serve(s.ConfigPath(1), "", nil)
	s.must(s.Restart(2))
	if s.expectUnproved(1, "v1"); !back.said("marker is void") {
		t.Error("the former host's marker did not match")
	}
	s.must(s.Restart(0))
	s.awaitVoters(0, 1, 2)
	s.checkLog(0, 1, 2)
}

func TestAfterAPowerCutAMajorityWaitsForTheRestOrForAVouch(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{})
	s.write(batchWrites)
	s.must(s.Reboot(0, 1, 2))
	s.must(s.Restart(0, 1))
	s.expectUnproved(0, "v3")
	if output, _ := s.run("status"); !strings.Contains(output, "weir vouch --members v1,v2,v3 --without v3") {
		t.Errorf("the status names no command:\n%s", output)
	}
	for _, wrong := range []string{"", "v1", "v2", "v9"} {
		if output, code := s.run("vouch", "--config", s.ConfigPath(0), "--without", wrong, "--yes"); code == 0 {
			t.Fatalf("without %q:\n%s", wrong, output)
		}
	}
	clustertest.Vouch(t, s.Cluster, 1, 2)
	epoch := s.status(1).Epoch
	s.must(s.Restart(2))
	s.awaitVoters(0, 1, 2)
	if status := s.status(2); epoch == 1 || status.Epoch != epoch || status.LastPosition != s.last() {
		t.Errorf("the cluster went on in epoch %d, and the third is in %d at position %d of %d", epoch, status.Epoch, status.LastPosition, s.last())
	}
}

func TestASoleVoterNeedsAVouchAfterARebootAndNotAfterAKill(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1})
	s.must(s.Kill(0))
	s.must(s.Restart(0))
	s.write(batchWrites)
	s.must(s.Reboot(0))
	s.must(s.Restart(0))
	s.expectUnproved(0, "v1")
	s.weir("vouch", "--config", s.ConfigPath(0), "--yes")
	if status := s.await(0, "the lead", func(status api.Status) bool { return status.Ready }); status.Epoch == 1 || status.LastPosition != s.last() {
		t.Errorf("it is in epoch %d, at position %d of %d", status.Epoch, status.LastPosition, s.last())
	}
}

func TestAMajorityThatTrustsItsDisksNeedsNoVouch(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{TrustOwnDisk: true})
	s.write(batchWrites)
	s.must(s.Reboot(0, 1, 2))
	s.must(s.Restart(0, 1))
	s.write(batchWrites, 0, 1)
	s.checkLog(0, 1)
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
	s.recoverAlone()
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

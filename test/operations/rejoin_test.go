//go:build extras

package operations

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

// checkNoWrite fails if the first validator acknowledges a write. It returns that write, which may commit later.
func (s *site) checkNoWrite(when string) *client.Entry {
	s.t.Helper()
	cfg, entry := s.config(0), s.newEntries(1)[0]
	cfg.Epoch = s.status(0).Epoch
	g, err := s.connect(cfg).Gateway(s.key)
	s.must(err)
	if err := g.TryWrite(s.context(), entry); err == nil || entry.Committed() {
		s.t.Fatalf("%s, a write got %+v", when, entry.Result)
	}
	return entry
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

// restoreFive empties five validators, restores their backup, and starts the first so many.
func restoreFive(t *testing.T, started int) *site {
	s, dir := start(t, cluster.Options{Validators: 5}), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	s.must(s.Wipe(upTo(5)...))
	s.weir("restore", dir, "--config", s.ConfigPath(0))
	s.nameEpochOf(0)
	s.must(s.Restart(upTo(started)...))
	s.awaitVotes(started)
	return s
}

func (s *site) awaitWaiting(why string) {
	s.t.Helper()
	s.await(0, why, func(status api.Status) bool { return !status.Ready && strings.Contains(status.Waiting, why) })
}

// Raft commits on two of the three voters.
func TestNobodyHearsOfAWriteThatOnlyTwoOfFiveHold(t *testing.T) {
	t.Parallel()
	s := restoreFive(t, 3)
	s.weir("retention", "--only-backed-up=false", "--remember-ids", "forever", "--yes")
	s.write(batchWrites, 0)
	s.checkLog(0, 1, 2)
	last := s.status(0).LastPosition

	s.must(s.SetDisk(s.context(), 2, cluster.Disk{Sync: time.Hour}))
	cfg, entry := s.config(0), s.newEntries(1)[0]
	cfg.Epoch = s.status(0).Epoch
	c := s.connect(cfg)
	g, err := c.Gateway(s.key)
	s.must(err)
	checkUntold := func(when string) {
		t.Helper()
		if err := g.TryWrite(s.context(), entry); err == nil || entry.Committed() {
			t.Fatalf("%s, a write got %+v", when, entry.Result)
		}
		if applied := s.status(0).LastPosition; applied != last+1 {
			t.Fatalf("%s, Raft has committed through position %d, want %d", when, applied, last+1)
		}
		for _, minPosition := range []uint64{0, 1} {
			ctx, cancel := context.WithTimeout(s.context(), time.Second)
			page, _ := c.Read(ctx, client.Query{From: last + 1, MinPosition: minPosition, Epoch: cfg.Epoch})
			if cancel(); len(page.Records) > 0 {
				t.Fatalf("%s, a reader saw position %d", when, page.Records[0].Position)
			}
		}
	}
	checkUntold("with the third disk hung")
	ctx, cancel := context.WithTimeout(s.context(), 2*time.Second)
	defer cancel()
	if _, err := c.Admin(ctx, api.Command{AddGateways: []api.NewGateway{{Name: "other", PublicKey: seededKey("other", 1).PublicKey()}}}); err == nil {
		t.Fatal("a command that two of five hold was confirmed")
	}
	ctx, cancel = context.WithTimeout(s.context(), 2*time.Second)
	defer cancel()
	if _, err := c.Admin(ctx, api.Command{AddGateways: []api.NewGateway{{Name: "other", PublicKey: seededKey("other", 2).PublicKey()}}}); err == nil || client.HasReason(err, api.Rejected) {
		t.Fatalf("a command that clashes with that one got %v", err)
	}
	s.must(s.Kill(0, 1))
	s.must(s.Restart(0, 1))
	s.await(0, "the write", func(status api.Status) bool { return status.Leader != "" && status.LastPosition > last })
	checkUntold("after a restart")
	s.weir("trim", "--through", fmt.Sprint(last+1), "--yes", "--endpoint", s.URL(0))
	lookup, err := http.NewRequestWithContext(s.context(), http.MethodGet, fmt.Sprintf("%s/v1/lookup?gateway=shop&id=%s&min_position=1", s.URL(0), entry.ID), nil)
	s.must(err)
	lookup.Header.Set("Authorization", "Bearer "+s.Token())
	answer, err := http.DefaultClient.Do(lookup)
	s.must(err)
	if s.must(answer.Body.Close()); answer.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("after a trim, a lookup got %s", answer.Status)
	}

	// The third disk is lost for good, and the other two can still let a fourth validator in.
	s.must(s.Wipe(2))
	s.must(s.Restart(3))
	s.must(g.Write(s.context(), entry))
	if entry.Result.Position != last+1 {
		t.Fatalf("the retry got %+v, want position %d", entry.Result, last+1)
	}
}

func TestNoListShowsACommandThatOnlyTwoOfFiveHold(t *testing.T) {
	t.Parallel()
	s := restoreFive(t, 3)
	s.weir("token", "add", "reader")
	s.weir("token", "list", "--endpoint", s.URL(0))
	s.must(s.Kill(2))
	s.awaitWaiting("writes need 3")
	s.weir("validator", "remove", "v5") // which leaves two of four
	s.weir("gateway", "list", "--endpoint", s.URL(0))
	s.weir("token", "list", "--endpoint", s.URL(0))

	cfg := s.config(0)
	cfg.Epoch = s.status(0).Epoch
	c := s.connect(cfg)
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(s.context(), time.Second)
		t.Cleanup(cancel)
		return ctx
	}
	for ctx := s.context(); s.status(0).Tokens["reader"] != ""; s.must(ctx.Err()) {
		for _, command := range []api.Command{{RevokeGateway: &api.Named{Name: "shop"}}, {RemoveToken: &api.Named{Name: "reader"}}} {
			if _, err := c.Admin(briefly(), command); err == nil {
				t.Fatal("a command that two validators hold was confirmed")
			}
		}
	}
	checkUntold := func(when string) {
		t.Helper()
		if g, err := c.FindGateway(briefly(), "shop"); err == nil {
			t.Errorf("%s, the gateway is shown as %+v", when, g)
		}
		if matched, err := c.MatchGateways(briefly(), api.GatewayMatch{Names: []string{"shop"}}); err == nil {
			t.Errorf("%s, a match shows %+v", when, matched)
		}
		s.refused("hold the latest commands", "token", "list", "--endpoint", s.URL(0))
	}
	checkUntold("with two running")
	s.refused("hold the latest commands", "bound", "--endpoint", s.URL(0))
	s.refused("hold the latest commands", "retention", "--endpoint", s.URL(0))
	s.must(s.Stop(s.context(), 0, 1))
	s.must(s.Restart(0, 1))
	s.awaitWaiting("writes need 3")
	checkUntold("after a restart")

	// Two of three are a majority.
	s.weir("validator", "list")
	s.weir("validator", "remove", "v4")
	s.await(0, "the removal", func(status api.Status) bool { return len(status.Validators) == 3 })
	if listed := s.weir("token", "list", "--endpoint", s.URL(0)); strings.Contains(listed, "reader") {
		t.Errorf("the removed token is listed:\n%s", listed)
	}
	s.weir("gateway", "revoke", "shop")
	if listed := s.weir("gateway", "list"); !strings.Contains(listed, "revoked") {
		t.Errorf("the revocation is not listed:\n%s", listed)
	}
}

func TestARestoredClusterCommitsOnlyOnAMajorityOfItsValidators(t *testing.T) {
	t.Parallel()
	s := restoreFive(t, 2)
	s.checkNoWrite("with two of five rejoined")
	s.awaitWaiting("which is 3 validators")
	s.must(s.Restart(2))
	s.write(batchWrites, 0)
	if voters := s.status(0).Voters; voters != 5 {
		t.Errorf("writes need three of five, and the status counts %d voters", voters)
	}
	s.must(s.Kill(2))
	s.awaitWaiting("writes need 3")
	s.checkNoWrite("with two of five running")

	// Four voters commit on three.
	s.must(s.Restart(2, 3))
	s.awaitVotes(4)
	s.write(batchWrites, 0)
	s.must(s.Kill(3))
	s.write(batchWrites, 0)

	// The removal of a voter waits while the rest would be too few for writes.
	s.weir("validator", "remove", "v3")
	s.write(5*batchWrites, 0)
	if listed := s.status(0).Validators; len(listed) != 5 {
		t.Fatalf("two of the rest would be no majority, and the validators are now %+v", listed)
	}
	s.weir("validator", "add", "v3", s.status(0).Validators[2].Address)
	s.weir("validator", "remove", "v4")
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
	s.checkNoWrite("under the old key")
}

// recoverAlone stops a cluster of three, and starts the first validator in a new epoch.
func (s *site) recoverAlone(flags ...string) {
	s.t.Helper()
	s.must(s.Stop(s.context(), 0, 1, 2))
	s.weir(append([]string{"recover", "--config", s.ConfigPath(0), "--yes"}, flags...)...)
	s.nameEpochOf(0)
	s.must(s.Restart(0))
	s.await(0, "the lead", func(status api.Status) bool { return status.Phase == api.PhaseLeader })
}

// startAtLevel3 runs five validators on release 0.4.0, whose backups 0.3.0 can restore. They restart on this one.
func startAtLevel3(t *testing.T) *site {
	s := startOn040(t, 5)
	s.oldBackups = true
	s.install(clustertest.Binary(t))
	return s.site
}

// startOn040 is start for that release.
func startOn040(t *testing.T, validators int) *oldSite {
	return startOn(t, release040.build(t), cluster.Options{Validators: validators, Lab: true, SegmentBytes: 32 << 10, IndexSpan: 512})
}

// restoreBy030 has the weir of release 0.3.0 restore a backup into the first validator's folder.
func (s *site) restoreBy030(backup string, flags ...string) {
	s.t.Helper()
	args := append([]string{"restore", backup, "--config", s.ConfigPath(0)}, flags...)
	if output, err := exec.CommandContext(s.t.Context(), release030.build(s.t), args...).CombinedOutput(); err != nil {
		s.t.Fatalf("%v:\n%s", err, output)
	}
	s.nameEpochOf(0)
}

// That release marks nobody as having been listed at the recovery.
func TestALogThatAnEarlierReleaseRestoredCommitsOnlyOnAMajority(t *testing.T) {
	t.Parallel()
	s, dir := startAtLevel3(t), filepath.Join(t.TempDir(), "backup")
	s.write(batchWrites)
	s.backUp(dir)
	s.must(s.Wipe(upTo(5)...))
	s.restoreBy030(dir)
	once := s.serve(s.ConfigPath(0), `echo 'trust_own_disk: true' >> "$1"`, nil) // that release left no marker
	s.await(0, "the lead", func(status api.Status) bool { return status.Phase == api.PhaseLeader })
	s.must(once.Process.Kill())
	<-once.exited
	s.must(s.Restart(0, 1, 2))
	s.awaitVotes(3)
	s.write(batchWrites, 0)
	s.must(s.Kill(2))
	entry := s.checkNoWrite("with two of five running")
	refused := entry.Result.Outcome == api.Refused
	s.awaitWaiting("writes need 3")

	// Two of three are a majority, also while a replacement is listed and has yet to run.
	s.must(s.RemoveValidator(s.context(), 3))
	s.must(s.RemoveValidator(s.context(), 4))
	s.weir("validator", "add", "v9", "127.0.0.1:1", "--endpoint", s.URL(0))
	if s.must(s.gateway(s.key, 0).Write(s.context(), entry)); refused && entry.Result.Duplicate {
		t.Fatalf("a refused write committed at position %d", entry.Result.Position)
	}
	s.must(s.enter(entry))
	s.write(batchWrites, 0)

	// That holds too once the cluster has forgotten the command.
	cfg := s.config(0)
	cfg.Epoch = s.status(0).Epoch
	c := s.connect(cfg)
	for range 256 {
		_, err := c.Admin(s.context(), api.Command{SetWeight: &api.SetWeight{Name: "shop", Weight: 1}})
		s.must(err)
	}
	s.write(batchWrites, 0)
	s.checkLog(0, 1)
}

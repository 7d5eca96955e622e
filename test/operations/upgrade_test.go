//go:build extras

package operations

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/figure"
	"github.com/weirlog/weir/internal/operator/folder"
)

const longestGap = 2 * time.Second

// oldSite is a site that began on an earlier release.
type oldSite struct {
	*site
	old string
	// installed is a link to the program that a validator runs when it next starts.
	installed string
	outboxes  []*oldOutbox
}

func startOld(t *testing.T) *oldSite {
	return startOn(t, lastRelease.build(t), cluster.Options{
		Validators: 5, Lab: true, SegmentBytes: 128 << 10, IndexSpan: 4096,
		Disk: cluster.Disk{Sync: 20 * time.Millisecond}, Bound: api.Bound{MaxBacklog: 200},
	})
}

func startOn(t *testing.T, program string, options cluster.Options) *oldSite {
	s := &oldSite{
		site: &site{ledger: newLedger(), t: t, key: seededKey("shop", 1)},
		old:  program, installed: filepath.Join(t.TempDir(), "weir"),
	}
	s.install(s.old)
	s.Cluster = clustertest.StartProgram(t, s.installed, options)
	s.must(s.AddGateways(t.Context(), []api.NewGateway{{Name: s.key.Gateway, PublicKey: s.key.PublicKey()}}))
	return s
}

func (s *oldSite) install(program string) {
	s.must(os.RemoveAll(s.installed))
	s.must(os.Symlink(program, s.installed))
}

// restartAs starts a validator that is down on a program, and waits until all are current voters.
func (s *oldSite) restartAs(i int, program string, meanwhile ...func()) {
	s.t.Helper()
	s.install(program)
	s.must(s.Restart(i))
	for _, do := range meanwhile {
		do()
	}
	s.awaitVoters(upTo(s.Size())...)
}

// move restarts a validator on a program, as the runbook says.
func (s *oldSite) move(i int, program string) {
	s.t.Helper()
	for _, box := range s.outboxes {
		box.refill()
	}
	s.must(s.Stop(s.context(), i))
	s.restartAs(i, program)
	s.awaitWrites(500)
}

func (s *oldSite) upgradeValidators(current string) {
	for _, i := range upTo(s.Size()) {
		s.must(s.Stop(s.context(), i))
		s.restartAs(i, current)
	}
	s.weir("upgrade", "finish")
}

func (s *oldSite) oldCommand(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, s.old, args...)
	cmd.Env = append(os.Environ(), "WEIR_PROFILE="+s.ProfilePath(), "WEIR_TOKEN=")
	return cmd
}

func (s *oldSite) runOld(args ...string) (output string, err error) {
	text, err := s.oldCommand(s.context(), args...).CombinedOutput()
	return string(text), err
}

func (s *oldSite) oldDoes(args ...string) {
	s.t.Helper()
	if output, err := s.runOld(args...); err != nil {
		s.t.Fatalf("the old release, weir %v: %v\n%s", args, err, output)
	}
}

func (s *oldSite) oldRefuses(args ...string) {
	s.t.Helper()
	output, err := s.runOld(args...)
	if err == nil || !strings.Contains(output, "a newer release") && !strings.Contains(output, "this release reads formats 1 to 5") {
		s.t.Fatalf("the old release, weir %v: want a refusal of the format, got %v\n%s", args, err, output)
	}
}

// overload offers more than the cluster can commit, until stop is called. That returns the
// longest time for which no write was acknowledged.
func (s *site) overload() (stop func() time.Duration) {
	writers := make([]func(context.Context) error, 40)
	for i := range writers {
		g := s.gateway(s.key)
		writers[i] = func(ctx context.Context) error { return s.writeBatch(ctx, g) }
	}
	return s.repeat(writers)
}

// repeat is overload with any writers.
func (s *site) repeat(writers []func(context.Context) error) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	var mu sync.Mutex
	var gap time.Duration
	lastAt := time.Now()
	for _, write := range writers {
		running.Go(func() {
			for ctx.Err() == nil {
				if err := write(s.context()); err != nil && s.t.Context().Err() == nil {
					s.t.Errorf("under load: %v", err)
					return
				}
				mu.Lock()
				gap, lastAt = max(gap, time.Since(lastAt)), time.Now()
				mu.Unlock()
			}
		})
	}
	stop = sync.OnceValue(func() time.Duration {
		cancel()
		mu.Lock()
		longest := max(gap, time.Since(lastAt)) // the last writers to finish leave gaps of their own
		mu.Unlock()
		running.Wait()
		return longest
	})
	s.t.Cleanup(func() { stop() })
	return stop
}

// serveUnder requires that under a leader, each of some validators both commits writes
// and refuses others for overload, and that the outboxes get their turn.
func (s *oldSite) serveUnder(leader int, nodes ...int) {
	s.t.Helper()
	s.weir("leader", "move", s.Name(leader))
	refusals := func(status api.Status) uint64 {
		return status.Ingress.Failed[api.OverCapacity] + status.Ingress.Failed[api.OverShare]
	}
	for _, i := range nodes {
		before := s.await(i, "the new leader", func(status api.Status) bool { return status.Leader == s.Name(leader) })
		burst := s.newEntries(100) // which is more than one validator's part of the bound
		s.must(s.gateway(s.key, i).Write(s.context(), burst...))
		s.must(s.enter(burst...))
		s.await(i, "an overload", func(status api.Status) bool { return status.Flow.OverCapacity && refusals(status) > refusals(before) })
	}
	for _, box := range s.outboxes {
		box.awaitCommit()
	}
}

// checkRetention expects the limits that were set during the upgrade, and every ID to be remembered.
func (s *oldSite) checkRetention() {
	s.t.Helper()
	r := weirJSON[api.Retention](s.site, "retention")
	if r.MaxBytes != 1<<40 || r.MaxSeconds != 30*24*3600 || r.RememberIDSeconds == nil || *r.RememberIDSeconds != api.Forever {
		s.t.Fatalf("the retention is now %s", s.weir("retention"))
	}
}

func TestAnUpgradeFromTheLastReleaseLosesNothing(t *testing.T) {
	s, backup, current := startOld(t), filepath.Join(t.TempDir(), "backup"), clustertest.Binary(t)
	all, last := upTo(s.Size()), s.Size()-1
	s.oldDoes("retention", "--remember-ids", "forever")
	s.write(1500)
	s.oldDoes("trim", "--through", "800", "--yes")
	s.await(0, "the trim", func(status api.Status) bool { return status.FirstPosition > 700 })
	s.oldDoes("backup", backup, "--file-size", "32KiB")
	s.outboxes = []*oldOutbox{s.newOldOutbox("till", false), s.newOldOutbox("ordered-till", true)}

	stop := s.overload()
	for _, box := range s.outboxes {
		box.upgrade()
	}
	for _, i := range all[:last] {
		s.move(i, current)
		if i%2 == 1 { // the majority is first old, and then new
			s.serveUnder(last, i, last)
			s.serveUnder(i, i, last)
		}
	}
	// Commands pass between the two releases, and keep the limit that they do not name.
	s.oldDoes("retention", "--max-bytes", "1TiB", "--max-age", "10d", "--endpoint", s.URL(0))
	s.await(last, "the limit", func(status api.Status) bool { return status.Retention.MaxBytes > 0 })
	s.weir("retention", "--max-age", "20d", "--endpoint", s.URL(last))
	if r := weirJSON[api.Retention](s.site, "retention", "--endpoint", s.URL(last)); r.MaxBytes != 1<<40 || r.MaxSeconds != 20*24*60*60 {
		t.Fatalf("the retention is now %+v", r)
	}
	s.weir("retention", "--max-bytes", "1TiB", "--max-age", "30d", "--endpoint", s.URL(last))
	s.refused("not every validator", "upgrade", "finish", "--endpoint", s.URL(0))
	s.move(0, s.old) // there is still a way back
	s.move(0, current)
	if s.status(0).Format.UpgradeComplete {
		t.Fatal("the level rose while a validator ran the old release")
	}
	s.move(last, current)
	s.weir("upgrade", "finish")
	s.await(0, "the level to rise", func(status api.Status) bool { return status.Format.UpgradeComplete })
	s.serveUnder(last, 0)
	s.awaitWrites(1000)
	figure.RealAtMost(t, "the longest gap between acknowledgements", stop(), longestGap)
	s.weir("bound", "--max-backlog", "100000") // the small one lets through only a hundred retries a second
	for _, box := range s.outboxes {
		box.drain()
	}
	s.checkLog(all...)
	s.checkRetries(2000)
	s.checkRetention()

	// The old release now stops at the folder, and leaves it fit for this one.
	s.must(s.Stop(s.context(), last))
	s.oldRefuses("serve", "--config", s.ConfigPath(last))
	s.oldRefuses("verify", s.DataDir(last))
	s.must(s.Restart(last))
	s.awaitVoters(all...)
	s.checkLog(last)

	// Nor does it join with an empty one.
	s.must(s.Wipe(last))
	s.oldRefuses("serve", "--config", s.ConfigPath(last))
	s.must(s.Restart(last))
	s.awaitVoters(all...)

	s.oldRefuses("backup", backup)
	continued := s.backUp(backup)
	if continued.Last != s.last() || continued.Copied != s.last()-1500 {
		t.Fatalf("at position %d, the old backup was continued to %+v", s.last(), continued)
	}
	if verdict := weirJSON[folder.Verdict](s.site, "verify", backup); verdict.Signatures != continued.Last+1-continued.First {
		t.Fatalf("the backup was not checked whole: %+v", verdict)
	}
	s.restore(backup, s.ledger)
	s.checkLog(all...)
	s.checkRetention()

	// The outboxes' IDs are of the kind that a new log would forget with their records.
	s.backUp(filepath.Join(t.TempDir(), "backup"))
	s.weir("trim", "--through", fmt.Sprint(s.last()), "--yes")
	s.await(0, "the trim", func(status api.Status) bool { return status.FirstPosition > s.last() })
	s.refused("forgets the IDs", "retention", "--remember-ids", "0")
	s.checkRetries(2000)
	for _, box := range s.outboxes {
		box.checkRetries()
	}
}

//go:build extras

package operations

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func startSmallOld(t *testing.T) *oldSite {
	return startOn(t, lastRelease.build(t), cluster.Options{Lab: true, SegmentBytes: 32 << 10, IndexSpan: 512})
}

// The runbook upgrades the operators' program first, so a timer runs it against each mix of validators.
func TestABackupsTimerGoesOnThroughAnUpgrade(t *testing.T) {
	s, dir := startSmallOld(t), filepath.Join(t.TempDir(), "backup")
	s.oldDoes("retention", "--remember-ids", "forever")
	trim := func() {
		through := s.last() - 100
		s.oldDoes("trim", "--through", fmt.Sprint(through), "--yes")
		s.await(0, "the trim", func(status api.Status) bool { return status.FirstPosition+batchWrites > through })
		s.write(600)
	}
	s.write(600)
	s.oldDoes("backup", dir)
	s.install(clustertest.Binary(t))
	for _, i := range upTo(s.Size()) {
		trim()
		if result := s.backUp(dir, "--endpoint", s.URL(s.Size()-1-i)); !result.Relied || result.First != 1 || result.Last != s.last() {
			t.Fatalf("with %d new validators, at position %d, the backup is %+v", i, s.last(), result)
		}
		s.must(s.Stop(s.context(), i))
		s.must(s.Restart(i))
		s.awaitVoters(upTo(s.Size())...)
	}
	s.weir("upgrade", "finish")
	trim()
	s.backUp(dir)
	s.restore(dir, s.ledger, "--all-history")
	s.checkWholeHistory()
	s.checkRetries(s.last())
}

func TestTheOldProgramStillRunsAnUpgradedCluster(t *testing.T) {
	s := startSmallOld(t)
	s.write(batchWrites)
	s.upgradeValidators(clustertest.Binary(t))
	s.weir("validator", "set", "v1", "--region", "east")
	s.weir("token", "add", "nightly", "--role", "backup")
	s.weir("consumer", "add", "books")
	for _, command := range [][]string{
		{"status"}, {"status", "--gateway", "shop"}, {"read"}, {"verify", "--cluster"},
		{"validator", "list"}, {"leader", "move", "v2"}, {"bound", "--max-backlog", "50000"}, {"retention", "--max-age", "30d", "--max-bytes", "1TiB"},
		{"token", "add", "books"}, {"token", "list"}, {"token", "remove", "books"}, {"gateway", "list"}, {"gateway", "revoke", "shop"},
	} {
		if output, err := s.runOld(command...); err != nil {
			t.Errorf("weir %v: %v\n%s", command, err, output)
		}
	}
}

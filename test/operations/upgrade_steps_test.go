//go:build extras

package operations

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/lab/figure"
)

// Unlike the other upgrades, this one waits only for what an operator is told to, and lets the level rise by itself.
func TestTheChangelogsStepsUpgradeAnOverloadedCluster(t *testing.T) {
	s, backup, copied, vault := startOld(t), filepath.Join(t.TempDir(), "backup"), t.TempDir(), "file://"+t.TempDir()
	all := upTo(s.Size())
	s.oldDoes("retention", "--max-age", "30d")
	s.oldDoes("archive", "set", vault, "--no-encryption")
	s.write(1500)
	s.oldDoes("backup", backup)
	s.oldDoes("archive", "status", "--wait", "1m")
	s.oldDoes("trim", "--through", "800", "--yes")
	s.await(0, "the trim", func(status api.Status) bool { return status.FirstPosition > 700 })
	s.outboxes = []*oldOutbox{s.newOldOutbox("till", false), s.newOldOutbox("ordered-till", true)}
	stop := s.overload()

	s.oldDoes("backup", backup)
	s.must(os.CopyFS(copied, os.DirFS(backup)))
	s.weir("verify", copied)
	s.weir("backup", backup)
	for _, box := range s.outboxes {
		box.upgrade()
	}
	s.install(clustertest.Binary(t))
	for _, i := range all {
		s.must(s.Stop(s.context(), i))
		s.must(s.Restart(i))
		s.weir("validator", "wait")
	}
	time.Sleep(time.Minute)
	s.await(0, "the level to rise", func(status api.Status) bool { return status.Format.UpgradeComplete })
	s.await(0, "an overload", func(status api.Status) bool { return status.Flow.OverCapacity })
	s.weir("bound", "--max-backlog", "1000000")
	s.weir("retention", "--only-backed-up=false")
	figure.RealAtMost(t, "the longest gap between acknowledgements", stop(), longestGap)

	for _, box := range s.outboxes {
		box.drain()
	}
	s.checkLog(all...)
	s.checkRetries(2000)
	s.weir("verify", "--cluster")
	s.weir("verify", vault)
	s.weir("backup", backup)
	s.restore(backup, s.ledger, "--all-history")
	s.checkWholeHistory()
	t.Logf("the log has %d records", s.last())
}

//go:build extras

package operations

import (
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
)

func TestASoleVoterThatHasGoneBackNeedsAVouchThoughItTrustsItsDisk(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Validators: 1, TrustOwnDisk: true})
	s.must(s.Stop(s.context(), 0))
	rollBack := clustertest.Snapshot(t, s.DataDir(0))
	s.must(s.Restart(0))
	s.write(batchWrites)
	s.must(s.Kill(0))
	rollBack()
	s.must(s.Restart(0))
	s.expectUnproved(0, "v1")
	s.weir("vouch", "--config", s.ConfigPath(0), "--yes")
	if status := s.await(0, "the lead", func(status api.Status) bool { return status.Ready }); status.Epoch == 1 {
		t.Error("it has lost writes, and is in the same epoch")
	}
}

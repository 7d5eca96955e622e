//go:build extras

package operations

import (
	"slices"
	"testing"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/outbox"
)

func TestAnIdleOutboxOfRelease040HoldsTheLevel(t *testing.T) {
	t.Parallel()
	s := startSmallOld(t)
	o := s.newOldOutbox("till", true)
	o.start()
	o.await("its backlog to be sent", func(status outbox.Status) bool { return status.Waiting == 0 })
	for _, i := range upTo(s.Size()) {
		s.must(s.Stop(s.context(), i))
		s.restartAs(i, clustertest.Binary(t))
	}
	s.await(0, "the outbox to hold the level", func(status api.Status) bool {
		return slices.ContainsFunc(status.Format.HeldBy, func(r api.OutdatedRequest) bool { return r.What == api.OutdatedOutbox && r.Gateway == "till" })
	})
}

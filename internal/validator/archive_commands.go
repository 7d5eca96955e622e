package validator

import (
	"context"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/protocol/state"
)

// archiveWait is how long one attempt at a command waits for the bucket. It is well within the timeouts of clients and proxies.
const archiveWait = 3 * time.Second

var errNotArchived = state.ErrUnarchived("the archive does not hold it yet, so a restore would not know of it; see `weir archive status`")

// awaitArchived returns once the archive, if there is one, holds every change of keys that has committed.
// It does not wait for the entry of a repeat, which on a slow bucket would always be too new.
func (v *Service) awaitArchived(ctx context.Context) error {
	s, current := v.gate.Barrier(ctx, readWait)
	if !current {
		return state.ErrUnarchived("this validator cannot tell whether an archive has yet to get it")
	}
	rekeyed, ok := call.Get(ctx, v.gate.Loop, s.Rekeyed)
	ctx, cancel := context.WithTimeout(ctx, archiveWait)
	defer cancel()
	for ; ok; ok = pause.For(ctx, lookAtArchiveEvery/10) {
		if cluster := s.Cluster(); cluster.Archive == nil || state.Witnessed(cluster).GetIndex() >= max(rekeyed, 1) &&
			cluster.Archive.Problem.GetReason() != string(api.ArchiveNotShared) {
			return nil
		}
	}
	return errNotArchived
}

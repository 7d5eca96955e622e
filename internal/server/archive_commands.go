package server

import (
	"context"
	"fmt"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/bucket"
)

// archiveWait is how long one attempt at a command waits for the bucket. It is well within the timeouts of clients and proxies.
const archiveWait = 3 * time.Second

var errNotArchived = hint.Errorf(api.TimedOut, hint.Election,
	"the command has taken effect, but the archive does not hold it yet, so a restore would bring the key back; see `weir archive status`")

// leaveArchive comes before a new setting. It only warns if the old archive is out of reach, since that may be just why it is replaced.
func (v *validator) leaveArchive(ctx context.Context, set *api.SetArchive) (warning string) {
	old := v.node.State.Cluster().GetArchive()
	if set == nil || !set.Replace || old.GetProgress() == nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, archiveWait)
	defer cancel()
	left := make(chan error, 1)
	go func() { // a hung volume heeds no context
		b, err := bucket.Open(old.Location)
		if err == nil {
			err = archive.Leave(ctx, b, old)
		}
		left <- err
	}()
	failure := context.DeadlineExceeded
	select {
	case failure = <-left:
	case <-ctx.Done():
	}
	if failure != nil {
		warning = fmt.Sprintf(". The old archive could not be told (%v), so restore from it only with --manifest, which suspends its keys", failure)
	}
	return warning
}

// awaitArchived returns once the archive, if there is one, holds every command that has committed.
func (v *validator) awaitArchived(ctx context.Context) error {
	if !v.barrier(ctx, readWait) {
		return hint.Errorf(api.TimedOut, hint.Election, "the command has taken effect, but this validator cannot tell whether an archive has yet to get it")
	}
	commanded, ok := ask(ctx, v.loop, func(answer func(uint64)) { answer(v.node.State.Commanded()) })
	ctx, cancel := context.WithTimeout(ctx, archiveWait)
	defer cancel()
	for ; ok; ok = pause.For(ctx, lookAtArchiveEvery/10) {
		if cluster := v.node.State.Cluster(); cluster.Archive == nil || state.Archived(cluster).GetIndex() >= commanded {
			return nil
		}
	}
	return errNotArchived
}

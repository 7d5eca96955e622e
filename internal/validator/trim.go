package validator

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// trim carries out an attempt that has a ticket. A long trim goes in steps, each as soon as the archive
// has been read again for it, so that none relies on an old reading. Each step uses up a ticket.
func (v *Service) trim(ctx context.Context, stored *wire.Command) (api.CommandResult, error) {
	whole, step := stored.Trim.Position, proto.CloneOf(stored)
	repeat := state.Spent(v.node.State.Cluster(), stored.Guard.Ticket)
	if !repeat {
		if step.Trim = v.awaitStep(ctx, stored.Trim); step.Trim == nil {
			return api.CommandResult{}, state.ErrRereading(api.CommandResult{})
		}
	}
	result, err := v.command(ctx, step)
	switch {
	case err != nil || state.TrimmedThrough(result) >= whole: // the answer may be that of an earlier attempt
		return result, err
	case repeat:
		step = proto.CloneOf(stored)
		step.Guard.Ticket = nil // which asks for the next
		return v.command(ctx, step)
	}
	return api.CommandResult{}, state.ErrRereading(result)
}

// awaitStep has the archive read again, and returns how far a trim may go as soon as that is any further, or nil after a while.
// A step that is ready must not wait, since any later command voids its ticket. It reads nothing for a trim that would be rejected anyway.
func (v *Service) awaitStep(ctx context.Context, whole *wire.Mark) *wire.Mark {
	waiting, cancel := context.WithTimeout(ctx, archiveWait)
	defer cancel()
	for ok := true; ok; ok = pause.For(waiting, lookAtArchiveEvery/10) {
		hold, _ := v.node.State.Consumers().Hold()
		cluster := v.node.State.Cluster()
		switch trimmed := cluster.Trim.GetPosition(); {
		case cluster.Archive == nil || whole.Position <= trimmed:
			return whole
		case state.Archived(cluster) != nil && state.Witnessed(cluster) == nil && cluster.Archive.Problem == nil: // the others are about to look
		case whole.Position > min(state.BackupLimit(cluster), hold):
			return whole
		default:
			checked, _ := call.Get(ctx, v.gate.Loop, func() uint64 { return v.node.ExpectTrim(whole.Position) })
			if checked >= whole.Position {
				return whole
			}
			if step, err := v.TrimMark(checked); err == nil && step.Position > trimmed {
				return step
			}
		}
	}
	return nil
}

package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
)

// trim carries out an attempt that has a ticket. A long trim goes in steps, each as soon as the archive
// has been read again for it, so that none relies on an old reading. Each step uses up a ticket.
func (v *validator) trim(ctx context.Context, stored *wire.Command) (api.CommandResult, error) {
	whole, step := stored.Trim.Position, proto.CloneOf(stored)
	repeat := state.Spent(v.node.State.Cluster(), stored.Guard.Ticket)
	if !repeat {
		if checked := v.awaitChecked(ctx, whole); checked < whole {
			var err error
			if step.Trim, err = v.TrimMark(checked); err != nil || step.Trim.GetPosition() <= v.node.State.Cluster().Trim.GetPosition() {
				return api.CommandResult{}, state.ErrRereading(api.CommandResult{})
			}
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

// awaitChecked has the archive read again for a while, and returns how far a trim may then go. It reads nothing for one that would be rejected anyway.
func (v *validator) awaitChecked(ctx context.Context, position uint64) (checked uint64) {
	waiting, cancel := context.WithTimeout(ctx, archiveWait)
	defer cancel()
	for {
		hold, _ := v.node.State.Consumers().Hold()
		switch cluster := v.node.State.Cluster(); {
		case state.Archived(cluster) != nil && state.Witnessed(cluster) == nil && cluster.Archive.Problem == nil: // the others are about to look
			checked = cluster.Trim.GetPosition()
		case cluster.Archive == nil || position > min(state.BackupLimit(cluster), hold):
			return position
		default:
			checked, _ = ask(ctx, v.loop, func(answer func(uint64)) { answer(v.node.ExpectTrim(position)) })
		}
		if checked >= position || !pause.For(waiting, lookAtArchiveEvery/10) {
			return checked
		}
	}
}

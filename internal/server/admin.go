package server

import (
	"cmp"
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

var errCallerGone = api.Errorf(api.Rejected, "the caller had closed its connection, so the command was dropped")

func (v *validator) Admin(ctx context.Context, command *api.Command, caller service.Caller) (api.CommandResult, error) {
	stored, err := v.prepare(ctx, command)
	if err != nil {
		return api.CommandResult{}, err
	}
	if command.Found != nil {
		return v.await(ctx, func(done commandDone) { v.node.Found(*command.Found, done) })
	}
	result, err := v.carryOut(ctx, command, stored, caller)
	if err == nil && command.MoveLeader == nil {
		v.refresh() // so that the caller's next request here sees the change
	}
	return result, err
}

func (v *validator) prepare(ctx context.Context, command *api.Command) (*wire.Command, error) {
	if err := cmp.Or(state.Validate(command), v.mayCommand()); err != nil {
		return nil, err
	}
	if err := state.CheckKeys(command, v.Info().Signatures); err != nil {
		return nil, err
	}
	if command.Trim == nil {
		if err := v.checkBackup(ctx, command); err != nil {
			return nil, err
		}
		if err := v.keepSafeguards(ctx, command); err != nil {
			return nil, err
		}
		return state.Encode(command)
	}
	if err := v.Await(ctx, 0); err != nil {
		return nil, err
	}
	return v.node.TrimCommand(command.Trim.Position)
}

func (v *validator) checkBackup(ctx context.Context, command *api.Command) error {
	if command.BackedUp == nil && command.ReportBackup == nil {
		return nil
	}
	if err := v.Await(ctx, 0); err != nil {
		return err
	}
	last, _ := v.Applied()
	return state.CheckBackup(command, v.node.State.Level(), last)
}

func (v *validator) keepSafeguards(ctx context.Context, command *api.Command) error {
	if v.node.State.Level() >= record.Level2 || command.SetRetention == nil && command.AddValidator == nil {
		return nil
	}
	if err := v.Await(ctx, 0); err != nil {
		return err
	}
	state.KeepSafeguards(command, v.node.State.Cluster())
	return nil
}

// carryOut sends a command under the caller's ticket. For a caller that uses none,
// it gets one, which covers a delay anywhere after this validator. The caller must
// still be waiting by then: one that has given up may have sent a later command.
func (v *validator) carryOut(ctx context.Context, command *api.Command, stored *wire.Command, caller service.Caller) (api.CommandResult, error) {
	for ticket := caller.Ticket; ; {
		if !caller.Waiting() {
			return api.CommandResult{}, errCallerGone
		}
		attempt := stored
		// A log at the first level has no tickets, so only a lagging validator is shown one there.
		if v.node.State.Level() >= record.Level2 || ticket != "" && ticket != api.NewTicket {
			var err error
			by := v.node.State.TokenOf(caller.Token).GetName()
			if attempt, err = state.Guarded(command, stored, ticket, &wire.Guard{By: by, Unticketed: caller.Ticket == ""}); err != nil {
				return api.CommandResult{}, err
			}
		}
		result, err := v.await(ctx, func(done commandDone) { v.node.Command(attempt, done) })
		if ticket = api.TicketIn(err); ticket == "" || caller.Ticket != "" {
			return result, err
		}
	}
}

type commandDone = func(api.CommandResult, error)

// await starts a command on the loop, and waits for its answer.
func (v *validator) await(ctx context.Context, start func(commandDone)) (api.CommandResult, error) {
	type outcome struct {
		result api.CommandResult
		err    error
	}
	o, ok := ask(ctx, v.loop, func(answer func(outcome)) {
		start(func(result api.CommandResult, err error) { answer(outcome{result, err}) })
	})
	if !ok {
		// Not errStopping, which invites a retry as if nothing had happened: the leader may have the command.
		return api.CommandResult{}, api.Errorf(api.LeaderLost, "the validator is stopping, so the command may or may not take effect; it is safe to repeat")
	}
	return o.result, o.err
}

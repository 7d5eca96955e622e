package server

import (
	"cmp"
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/operator/archive"
	"github.com/weirlog/weir/internal/protocol/leader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
)

func (v *validator) Admin(ctx context.Context, command *api.Command, caller service.Caller) (api.CommandResult, error) {
	if err := cmp.Or(state.Validate(command), v.mayCommand()); err != nil {
		return api.CommandResult{}, err
	}
	if command.Found != nil {
		return v.await(ctx, func(done commandDone) { v.node.Found(*command.Found, done) })
	}
	if command.ReportBackup != nil {
		defer v.backupReports.Add(-1)
		if v.backupReports.Add(1) > leader.MaxBackupReports {
			return api.CommandResult{}, hint.Errorf(api.OverCapacity, hint.Election, "too many reports of backups are under way")
		}
	}
	stored, err := v.prepare(ctx, command, caller)
	if err != nil {
		return api.CommandResult{}, err
	}
	run := v.command
	if stored.Trim != nil && stored.Guard.Ticket != nil {
		run = v.trim
	}
	result, err := run(ctx, stored)
	if err == nil && state.Retires(command) != "" {
		return result, v.awaitArchived(ctx)
	}
	if err == nil && command.MoveLeader == nil {
		v.refresh() // so that the caller's next request here sees the change
	}
	return result, err
}

// prepare checks a command against the state, and converts it for the log.
func (v *validator) prepare(ctx context.Context, command *api.Command, caller service.Caller) (*wire.Command, error) {
	s := v.node.State
	if state.AloneAfterRecovery(s.Cluster()) && !worksAlone(command) {
		return nil, errAlone
	}
	if s.Cluster() == nil {
		return nil, hint.Errorf(api.CatchingUp, hint.Election, "this validator has no log yet; a new cluster needs `weir found`")
	}
	if s.Level() < record.OldestLevelInService { // those levels read some commands differently
		return nil, hint.Errorf(api.CatchingUp, hint.Moment, "the log has yet to leave the format of an old release")
	}
	if command.Trim != nil || command.SetArchive != nil || command.ReportBackup != nil || command.PreviewRetention != nil || command.RaiseLevel != 0 ||
		command.AddConsumer != nil || command.ResumeConsumer != nil {
		if err := v.mayRead(); err != nil {
			return nil, err
		}
		if err := v.awaitCurrent(ctx); err != nil {
			return nil, err
		}
	}
	if command.SetArchive != nil {
		if err := cmp.Or(archive.Normalize(command.SetArchive), state.CheckArchive(s.Level())); err != nil {
			return nil, err
		}
	}
	if command.ConfirmKeys && !s.Cluster().GetKeysSuspended() && s.Level() < record.Level4 { // some validator may not know the command
		return nil, api.Errorf(api.Rejected, "the keys are not suspended")
	}
	if err := cmp.Or(state.CheckRegions(command, s.Level()), state.CheckRole(command, s.Level()),
		state.CheckConsumer(command, s.Level(), v.Committed()), state.CheckKeys(command, v.Info().Signatures)); err != nil {
		return nil, err
	}
	var trim *wire.Mark
	token := s.TokenOf(caller.Token)
	switch last := v.Committed(); {
	case token == nil:
		return nil, state.ErrTokenRemoved
	case command.ReportBackup != nil && command.ReportBackup.Position > last:
		return nil, api.Errorf(api.Rejected, "no backup can reach that far: the log ends at position %d", last)
	case command.Trim != nil:
		var err error
		if trim, err = v.TrimMark(command.Trim.Position); err != nil {
			return nil, err
		}
	}
	guard := &wire.Guard{By: token.Name, TokenSha256: token.Sha256, MarksNewcomer: state.MarksNewcomer(s.Cluster(), command)}
	if command.AddConsumer != nil || command.ResumeConsumer != nil {
		err := v.checkOldestKnown(command)
		if err != nil {
			return nil, err
		}
		guard.ReadsArchive = v.archiveServed()
		if command, err = s.PreparePlacing(command, guard.ReadsArchive); err != nil {
			return nil, err
		}
	}
	return state.Guarded(command, trim, caller.Ticket, guard)
}

// worksAlone reports whether a lone recovered voter takes a command. Rights must be taken away before
// a second voter lets writes resume, and members must change for there to be one.
func worksAlone(c *api.Command) bool {
	return c.AddValidator != nil || c.RemoveValidator != nil || c.RevokeGateway != nil || c.RotateGateway != nil || c.RetireKeys != nil || c.RemoveToken != nil
}

type commandDone = func(api.CommandResult, error)

func (v *validator) command(ctx context.Context, stored *wire.Command) (api.CommandResult, error) {
	return v.await(ctx, func(done commandDone) { v.node.Command(stored, done) })
}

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

package validator

import (
	"cmp"
	"context"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/archive"
	"github.com/weirlog/weir/internal/base/call"
	"github.com/weirlog/weir/internal/base/hint"
	"github.com/weirlog/weir/internal/frontend/service"
	"github.com/weirlog/weir/internal/network/wire"
	"github.com/weirlog/weir/internal/protocol/leader"
	"github.com/weirlog/weir/internal/protocol/state"
	"github.com/weirlog/weir/internal/storage/record"
	"github.com/weirlog/weir/internal/validator/confirm"
)

func (v *Service) Admin(ctx context.Context, command *api.Command, caller service.Caller) (api.CommandResult, error) {
	if err := cmp.Or(state.Validate(command), v.gate.MayCommand()); err != nil {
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
	if command.Grow && v.node.State.Level() < record.Level6 { // the release before cannot read the command
		if s, err := v.gate.State(ctx); err != nil {
			return api.CommandResult{}, err
		} else if s.Level() < record.Level6 {
			return api.CommandResult{Message: "no vote is withheld until the upgrade is complete, so this begins no epoch"}, nil
		}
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
		v.gate.Refresh() // so that the caller's next request here sees the change
	}
	if r := command.ResumeConsumer; err == nil && r != nil && r.From != 0 {
		result.Message += v.adviceAfterMove(ctx, r.Name)
	}
	return result, err
}

// prepare converts a command for the log. Most need no barrier, since the log alone judges them,
// and so a validator that is behind can still pass on the one that mends the cluster.
func (v *Service) prepare(ctx context.Context, command *api.Command, caller service.Caller) (*wire.Command, error) {
	cluster := v.node.State.Cluster()
	switch {
	case state.AloneAfterRecovery(cluster) && !worksAlone(command):
		return nil, confirm.ErrAlone
	case cluster == nil:
		return nil, hint.Errorf(api.CatchingUp, hint.Election, "this validator has no log yet; a new cluster needs `weir found`")
	case cluster.Level() < record.OldestLevelInService: // those levels read some commands differently
		return nil, hint.Errorf(api.CatchingUp, hint.Moment, "the log has yet to leave the format of an old release")
	}
	// These go by what the founding has fixed.
	if err := cmp.Or(state.CheckKeys(command, v.Info().Signatures), state.CheckRemember(command, cluster)); err != nil {
		return nil, err
	}
	guard := &wire.Guard{MarksNewcomer: state.MarksNewcomer(cluster, command)}
	var trim *wire.Mark
	if judgedHere(command) {
		s, err := v.gate.State(ctx)
		if err != nil {
			return nil, err
		}
		if command, trim, err = v.judge(s, command, guard); err != nil {
			return nil, err
		}
	}
	token := v.node.State.TokenOf(caller.Token)
	if token == nil {
		return nil, state.ErrTokenRemoved
	}
	guard.By, guard.TokenSha256 = token.Name, token.Sha256
	return state.Guarded(command, trim, caller.Ticket, guard)
}

// judgedHere reports whether a command depends on what this validator knows.
func judgedHere(c *api.Command) bool {
	return c.Trim != nil || c.SetArchive != nil || c.ReportBackup != nil || c.PreviewRetention != nil || c.RaiseLevel != 0 ||
		c.AddConsumer != nil || c.ResumeConsumer != nil || c.SetSpelling != nil || c.SetBundles != nil || c.SetDeadline != nil
}

// judge checks such a command, and fills in what the log will need of this validator.
func (v *Service) judge(s confirm.State, c *api.Command, guard *wire.Guard) (_ *api.Command, trim *wire.Mark, err error) {
	needsLevel6 := func(what string) error {
		if s.Level() >= record.Level6 { // the release before cannot read the command
			return nil
		}
		return api.Errorf(api.Rejected, "%s once the log is at level %d; upgrade every validator first", what, record.Level6)
	}
	switch last := v.Committed(); {
	case c.SetSpelling != nil:
		guard.UnixMilli, err = v.node.DeadlineTime().UnixMilli(), needsLevel6("a spelling can be declared")
	case c.SetBundles != nil:
		err = needsLevel6("bundles can be allowed")
	case c.SetDeadline != nil:
		err = needsLevel6("a deadline can be set")
	case c.SetArchive != nil:
		err = archive.Normalize(c.SetArchive)
	case c.ReportBackup != nil && c.ReportBackup.Position > last:
		err = api.Errorf(api.Rejected, "no backup can reach that far: the log ends at position %d", last)
	case c.Trim != nil:
		trim, err = v.TrimMark(c.Trim.Position)
	case c.AddConsumer != nil || c.ResumeConsumer != nil:
		resume := c.ResumeConsumer
		guard.ReadsArchive = v.archiveServed()
		if err = cmp.Or(state.CheckConsumer(c, last), s.CheckPlacing(c, guard.ReadsArchive)); err == nil {
			c, err = s.WithoutTag(c)
		}
		if shard, named := s.NamedRecord(resume); err == nil && named > 0 && named+1 < v.First() && s.Level() >= record.Level6 {
			guard.QuietThrough, err = v.PassTrimmed(shard, named)
		}
	}
	return c, trim, err
}

// worksAlone reports whether a lone recovered voter takes a command. Rights must be taken away before
// a second voter lets writes resume, and members must change for there to be one.
func worksAlone(c *api.Command) bool {
	return c.AddValidator != nil || c.RemoveValidator != nil || c.RevokeGateway != nil || c.RotateGateway != nil || c.RetireKeys != nil || c.RemoveToken != nil
}

type commandDone = func(api.CommandResult, error)

func (v *Service) command(ctx context.Context, stored *wire.Command) (api.CommandResult, error) {
	return v.await(ctx, func(done commandDone) { v.node.Command(stored, done) })
}

// await starts a command on the loop, and waits for its answer.
func (v *Service) await(ctx context.Context, start func(commandDone)) (api.CommandResult, error) {
	type outcome struct {
		result api.CommandResult
		err    error
	}
	o, ok := call.Ask(ctx, v.gate.Loop, func(answer func(outcome)) {
		start(func(result api.CommandResult, err error) { answer(outcome{result, err}) })
	})
	if !ok {
		// Not errStopping, which invites a retry as if nothing had happened: the leader may have the command.
		return api.CommandResult{}, api.Errorf(api.LeaderLost, "the validator is stopping, so the command may or may not take effect; it is safe to repeat")
	}
	return o.result, o.err
}

package main

import (
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/protocol/state"
)

func newTrimCommand() *cobra.Command {
	var (
		a       admin
		through api.Through
		confirm cli.Confirmation
	)
	cmd := a.with(&cobra.Command{
		Use:   "trim --through POSITION",
		Short: "Delete old records from every validator",
		Long: `Delete the records up to a position from every validator, for good. The cut is rounded
down to a batch. A late retry of one is never written again, but may get too_old.`,
		Example: `  weir trim --through 1000000 --yes`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if through.Position == 0 {
				return cli.Usagef("--through must name the last position to delete")
			}
			if !confirm.Given() { // with it, the answer says how many went
				var gone uint64
				if overview, err := a.settings(cmd); err == nil { // otherwise the command itself will say what is wrong
					gone = min(overview.FirstPosition-1, through.Position)
				}
				if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), cli.DeletionWarning(through.Position-gone)); err != nil {
					return err
				}
			}
			return trimInSteps(cmd, &a, through)
		},
	})
	cmd.Flags().Uint64Var(&through.Position, "through", 0, "the last `position` to delete")
	confirm.Flags(cmd.Flags())
	return cmd
}

// trimInSteps prints each step of a trim that waits for the archive to be read again.
func trimInSteps(cmd *cobra.Command, a *admin, through api.Through) error {
	cfg, err := a.connection.Config()
	if err != nil {
		return err
	}
	cfg.OnFailure = func(err error) {
		if step, made := state.TrimStep(err); made {
			cmd.PrintErrln(cli.Printable(step))
		}
	}
	result, err := cli.Command(cmd.Context(), cfg, api.Command{Trim: &through}, cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	return a.print(cmd, result, result.Message)
}

package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/internal/operator/cli"
)

func newStatusCommand() *cobra.Command {
	var a admin
	return a.with(&cobra.Command{
		Use:   "status",
		Short: "Show the load, the backlog, who is refused and who is behind",
		Long: `Ask every endpoint for its status, and show the leader's view with everyone's refusals.
The exit code is 3 if none of them can take writes. Being over capacity is not a failure.`,
		Example: `  weir status
  watch weir status
  weir status --endpoint http://127.0.0.1:7403 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			overview, err := a.overview(cmd)
			if err != nil {
				return err
			}
			if a.json {
				err = cli.PrintJSON(cmd.OutOrStdout(), overview)
			} else {
				err = overview.Print(cmd.OutOrStdout())
			}
			if err == nil && (!overview.Ready || overview.Flow.Stopped != "") {
				return cli.WithCode(cli.ExitTryLater, errors.New("no validator that answered can take writes"))
			}
			return err
		},
	})
}

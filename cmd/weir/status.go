package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newStatusCommand() *cobra.Command {
	var a admin
	var gateway string
	cmd := a.with(&cobra.Command{
		Use:   "status",
		Short: "Show the load, what waits at the gateways and who is behind",
		Long: `Ask every endpoint for its status, and show the leader's view. The writes that wait at
gateways are as the gateways report them; --gateway shows one gateway's report instead.
The exit code is 3 if none of them can take writes. Being over capacity is not a failure.`,
		Example: `  weir status
  watch weir status
  weir status --gateway shop-17
  weir status --endpoint http://127.0.0.1:7403 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("gateway") {
				return a.showOutbox(cmd, gateway)
			}
			overview, err := a.overview(cmd)
			if err != nil {
				return err
			}
			if a.json {
				err = cli.PrintJSON(cmd.OutOrStdout(), overview)
			} else {
				err = overview.Print(cmd.OutOrStdout())
			}
			if err == nil && (!overview.Ready || overview.Flow.Stopped != "" || overview.Flow.StalledSeconds > 0) {
				return cli.WithCode(cli.ExitTryLater, errors.New("no validator that answered can take writes"))
			}
			return err
		},
	})
	cmd.Flags().StringVar(&gateway, "gateway", "", "show only what the gateway of this `name` has waiting")
	return cmd
}

func (a *admin) showOutbox(cmd *cobra.Command, gateway string) error {
	if !api.ValidName(gateway) {
		return cli.Usage(errors.New("--gateway must be " + api.NameRule))
	}
	return a.connection.Use(func(c *client.Client) error {
		report, err := c.Outbox(cmd.Context(), gateway)
		if err != nil {
			return err
		}
		return a.print(cmd, report, cli.DescribeOutbox(report))
	})
}

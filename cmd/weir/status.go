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
	var gateway, deadline string
	cmd := a.with(&cobra.Command{
		Use:   "status",
		Short: "Show the load, what waits at the gateways and who is behind",
		Long: `Ask every endpoint for its status, and show the leader's view. The writes that wait at
gateways are as the gateways report them; --gateway shows one gateway's report instead.
To close a month, --unsettled lists every gateway that may still hold a transfer from before a time.
The exit code is 3 if none of them can take writes. Being over capacity is not a failure,
and nor is a change of leader, for which it waits up to 3 s.`,
		Example: `  weir status
  watch weir status
  weir status --gateway shop-17
  weir status --unsettled 2030-02-01T06:00:00Z
  weir status --endpoint http://127.0.0.1:7403 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("gateway") {
				return a.showOutbox(cmd, gateway)
			}
			if cmd.Flags().Changed("unsettled") {
				return a.showUnsettled(cmd, deadline)
			}
			overview, err := cli.AfterLeaderChange(cmd.Context(), func() (*cli.Overview, error) { return a.overview(cmd) })
			if err != nil {
				return err
			}
			if a.json {
				err = cli.PrintJSON(cmd.OutOrStdout(), overview)
			} else {
				err = overview.Print(cmd.OutOrStdout())
			}
			if err == nil && !overview.TakesWrites() {
				return cli.WithCode(cli.ExitTryLater, errors.New("no validator that answered can take writes"))
			}
			return err
		},
	})
	cmd.Flags().StringVar(&gateway, "gateway", "", "show only what the gateway of this `name` has waiting")
	cmd.Flags().StringVar(&deadline, "unsettled", "", "list the gateways that may still hold a transfer from before this `time`")
	cli.Exclusive(cmd, "gateway", "unsettled")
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
		return a.print(cmd, report, cli.DescribeOutbox(report)...)
	})
}

func (a *admin) showUnsettled(cmd *cobra.Command, text string) error {
	deadline, err := api.ParseTime(text)
	if err != nil {
		return cli.Usagef("--unsettled: %w", err)
	}
	return a.connection.Use(func(c *client.Client) error {
		all, err := c.Unsettled(cmd.Context(), deadline)
		if err != nil {
			return err
		}
		return a.print(cmd, all, cli.DescribeUnsettled(all)...)
	})
}

package main

import (
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/gatewaylist"
)

func newGatewayConfirmCommand() *cobra.Command {
	var (
		a       admin
		confirm cli.Confirmation
	)
	cmd := a.with(&cobra.Command{
		Use:   "confirm [FILE]",
		Short: "Let gateways write again after a restore or a recovery",
		Long: `A restore suspends every key, since it cannot know which were revoked later. Give the present
list of all gateways, as for "weir gateway import". Every key that it lacks is retired for
good, its new ones are registered, and writes resume. With no list, the keys stay as they are.`,
		Example: `  weir gateway confirm merchants.csv
  weir gateway revoke shop-17 && weir gateway confirm --yes`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			overview, err := a.settings(cmd)
			if err != nil {
				return err
			}
			warning, fix := "Every key in `weir gateway list` will sign again, even one that was revoked after the restored data was written.", &gatewaylist.Correction{}
			if len(args) == 1 {
				if !overview.KeysSuspended {
					return api.Errorf(api.Rejected, "the keys are not suspended, so the list was not used")
				}
				list, err := gatewaylist.ReadFile(args[0])
				if err == nil {
					err = a.connection.Use(func(c *client.Client) (err error) {
						fix, err = list.Correct(cmd.Context(), c)
						return err
					})
				}
				if err != nil {
					return err
				}
				warning = fix.String()
			}
			if len(args) == 0 || len(fix.Commands) > 0 {
				if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning); err != nil {
					return err
				}
			}
			for _, command := range fix.Commands {
				if _, err := a.send(cmd, command); err != nil {
					return err
				}
			}
			return a.do(cmd, api.Command{ConfirmKeys: true})
		},
	})
	confirm.Flags(cmd.Flags())
	return cmd
}

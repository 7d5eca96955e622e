package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/gatewaylist"
)

func newGatewayCommand() *cobra.Command {
	return newParent("gateway", "Register gateways, and manage their keys and settings",
		newGatewayKeygenCommand(), newGatewayAddCommand(), newGatewayImportCommand(), newGatewayListCommand(),
		newGatewayWeightCommand(), newGatewaySpellingCommand(), newGatewayBundlesCommand(), newGatewayDeadlineCommand(),
		newGatewayRotateCommand(), newGatewayRetireCommand(), newGatewayRevokeCommand(), newGatewayConfirmCommand(), newForgetOutboxCommand())
}

func newGatewayAddCommand() *cobra.Command {
	var (
		a               admin
		confirm         cli.Confirmation
		keyFile, weight string
	)
	cmd := a.with(&cobra.Command{
		Use:   "add NAME [PUBLIC_KEY]",
		Short: "Register a gateway",
		Example: `  weir gateway add shop-17 --key shop-17.key
  weir gateway add shop-19 --key shop-19.pub.pem
  weir gateway add shop-18 O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik= --weight 4`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			gateway := api.NewGateway{Name: args[0]}
			if gateway.PublicKey, _, err = publicKeyOf(args, keyFile); err != nil {
				return err
			}
			if gateway.Weight, err = gatewaylist.ParseWeight(weight); err != nil {
				return cli.Usage(err)
			}
			if err := gatewaylist.CheckName(gateway.Name); err != nil {
				return cli.Usage(err)
			}
			err = a.connection.Use(func(c *client.Client) error {
				_, err := planRegistration(cmd, c, &gatewaylist.List{Rows: []gatewaylist.Row{{NewGateway: gateway}}}, &confirm)
				return err
			})
			if err != nil {
				return err
			}
			result, err := a.send(cmd, api.Command{AddGateways: []api.NewGateway{gateway}})
			if err != nil {
				return err
			}
			return a.print(cmd, result, "gateway "+gateway.Name+" is registered")
		},
	})
	cmd.Flags().StringVar(&keyFile, "key", "", "take the public key from this `file`: a PUBLIC KEY in PEM, or the gateway's own key file")
	cmd.Flags().StringVar(&weight, "weight", "1", "`number` that scales its fair share")
	confirm.Flags(cmd.Flags())
	return cmd
}

// planRegistration checks gateways against the cluster, and asks if a key would be shared.
func planRegistration(cmd *cobra.Command, c *client.Client, list *gatewaylist.List, confirm *cli.Confirmation) (*gatewaylist.Plan, error) {
	plan, err := list.Compare(cmd.Context(), c, cmd.ErrOrStderr())
	if err != nil {
		return nil, fmt.Errorf("nothing was registered:\n%w", err)
	}
	if warning := plan.Warning(); warning != "" {
		err = confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning)
	}
	return plan, err
}

func newGatewayImportCommand() *cobra.Command {
	var (
		a       admin
		confirm cli.Confirmation
		check   bool
	)
	cmd := a.with(&cobra.Command{
		Use:   "import FILE",
		Short: "Register the gateways of a CSV file",
		Long: `Register gateways from a CSV file, or from standard input if FILE is -.
The header row names the columns: name, public_key, and perhaps weight. The whole file
is checked, against the cluster too, before any gateway is registered. Importing a
file again is harmless: a registered gateway is skipped, and keeps its weight. One that
cannot sign with its row's key, because that is retired or different, stops the import.

The separator may be a comma, a semicolon, a tab or a bar, and the text UTF-8, or UTF-16
with a byte-order mark. A title, empty rows, other columns and a decimal comma are allowed.
A weight such as 1,500 or 1.500 could mean two things, so write 1500 or 1.5.
The command asks before it gives one key to two gateways.`,
		Example: `  weir gateway import merchants.csv
  weir gateway import merchants.csv --check`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			list, err := gatewaylist.ReadFile(args[0])
			if err != nil {
				return err
			}
			if len(list.Ignored) > 0 {
				cmd.PrintErrf("ignoring the columns %q\n", list.Ignored)
			}
			if check {
				return cli.PrintGateways(cmd.OutOrStdout(), list.Gateways, a.json)
			}
			return a.connection.Use(func(c *client.Client) error {
				plan, err := planRegistration(cmd, c, list, &confirm)
				if err != nil {
					return err
				}
				if err := plan.Apply(cmd.Context(), c, cmd.ErrOrStderr()); err != nil {
					return err
				}
				return a.print(cmd, plan.Outcome, plan.Outcome.String())
			})
		},
	})
	cmd.Flags().BoolVar(&check, "check", false, "only read the file, and print its gateways as they were understood")
	confirm.Flags(cmd.Flags())
	return cmd
}

func newGatewayListCommand() *cobra.Command {
	var a admin
	return a.with(&cobra.Command{
		Use:   "list [NAME]",
		Short: "List the gateways, or show one",
		Long:  `List gateways with their weights, the key versions that they may sign with, and their newest public keys.`,
		Example: `  weir gateway list
  weir gateway list shop-17 --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.connection.Use(func(c *client.Client) error {
				gateways := c.Gateways(cmd.Context())
				if len(args) == 1 {
					gateways = func(yield func(api.Gateway, error) bool) { yield(c.FindGateway(cmd.Context(), args[0])) }
				}
				return cli.PrintGateways(cmd.OutOrStdout(), gateways, a.json)
			})
		},
	})
}

func newGatewayWeightCommand() *cobra.Command {
	var a admin
	return a.with(&cobra.Command{
		Use:     "weight NAME WEIGHT",
		Short:   "Scale a gateway's fair share",
		Long:    `Scale the share that a gateway gets while the cluster is over capacity. The usual weight is 1.`,
		Example: `  weir gateway weight shop-17 4`,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			weight, err := gatewaylist.ParseWeight(args[1])
			if err != nil {
				return cli.Usage(err)
			}
			return a.do(cmd, api.Command{SetWeight: &api.SetWeight{Name: args[0], Weight: weight}})
		},
	})
}

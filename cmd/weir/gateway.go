package main

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/cli"
	"github.com/weirlog/weir/internal/cli/roster"
)

func newGatewayCommand() *cobra.Command {
	return newParent("gateway", "Register gateways, and manage their keys and weights",
		newGatewayKeygenCommand(), newGatewayAddCommand(), newGatewayImportCommand(), newGatewayListCommand(),
		newGatewayWeightCommand(), newGatewayRotateCommand(), newGatewayRetireCommand(), newGatewayRevokeCommand())
}

func newGatewayAddCommand() *cobra.Command {
	var (
		a               admin
		keyFile, weight string
	)
	cmd := a.with(&cobra.Command{
		Use:   "add NAME [PUBLIC_KEY]",
		Short: "Register a gateway",
		Example: `  weir gateway add shop-17 --key shop-17.key
  weir gateway add shop-18 O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik= --weight 4`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			gateway := api.NewGateway{Name: args[0]}
			if gateway.PublicKey, _, err = publicKeyOf(args, keyFile); err != nil {
				return err
			}
			if gateway.Weight, err = roster.ParseWeight(weight); err != nil {
				return cli.Usage(err)
			}
			result, err := a.send(cmd, api.Command{AddGateways: []api.NewGateway{gateway}})
			if err != nil {
				return err
			}
			return a.print(cmd, result, "gateway "+gateway.Name+" is registered")
		},
	})
	cmd.Flags().StringVar(&keyFile, "key", "", "take the public key from this key `file`")
	cmd.Flags().StringVar(&weight, "weight", "1", "`number` that scales its fair share")
	return cmd
}

func newGatewayImportCommand() *cobra.Command {
	var (
		a     admin
		check bool
	)
	cmd := a.with(&cobra.Command{
		Use:   "import FILE",
		Short: "Register the gateways of a CSV file",
		Long: `Register up to a million gateways from a CSV file, or from standard input if FILE is -.
The header row names the columns: name, public_key, and perhaps weight. The whole file
is checked, against the cluster too, before any gateway is registered. Importing a
file again is harmless.`,
		Example: `  weir gateway import merchants.csv
  weir gateway import merchants.csv --check`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			list, err := readRoster(args[0])
			if err != nil {
				return err
			}
			if len(list.Ignored) > 0 {
				cmd.PrintErrf("ignoring the columns %q\n", list.Ignored)
			}
			if check {
				return a.printRoster(cmd, list)
			}
			return withClient(&a.connection, func(c *client.Client) error { return a.register(cmd, c, list) })
		},
	})
	cmd.Flags().BoolVar(&check, "check", false, "only read the file, and print its gateways as they were understood")
	return cmd
}

func readRoster(path string) (list *roster.Roster, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return nil, cli.Usage(err)
		}
		defer file.Close()
	}
	if list, err = roster.Read(file); err != nil {
		return nil, cli.Usagef("nothing was imported from %s:\n%w", path, err)
	}
	return list, nil
}

func (a *admin) printRoster(cmd *cobra.Command, list *roster.Roster) error {
	return a.printGateways(cmd, func(yield func(api.Gateway, error) bool) {
		for _, row := range list.Rows {
			if !yield(api.Gateway{Name: row.Name, Weight: row.Weight, Keys: [][]byte{row.PublicKey}}, nil) {
				return
			}
		}
	})
}

func (a *admin) register(cmd *cobra.Command, c *client.Client, list *roster.Roster) error {
	plan, err := list.Plan(cmd.Context(), c, cmd.ErrOrStderr())
	if err != nil {
		return fmt.Errorf("nothing was imported:\n%w", err)
	}
	if err := plan.Apply(cmd.Context(), c, cmd.ErrOrStderr()); err != nil {
		return err
	}
	text := "registered " + cli.Count(len(plan.New), "gateway")
	if plan.Known > 0 {
		text += fmt.Sprintf("; %s had been registered already", cli.Number(plan.Known))
	}
	if plan.OtherWeight > 0 {
		text += fmt.Sprintf(", %s with another weight, which only `weir gateway weight` changes", cli.Number(plan.OtherWeight))
	}
	return a.print(cmd, map[string]int{
		"registered": len(plan.New), "already_registered": plan.Known, "with_another_weight": plan.OtherWeight,
	}, text)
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
			return withClient(&a.connection, func(c *client.Client) error {
				if len(args) == 0 {
					return a.printGateways(cmd, c.Gateways(cmd.Context()))
				}
				return a.printGateways(cmd, func(yield func(api.Gateway, error) bool) { yield(c.FindGateway(cmd.Context(), args[0])) })
			})
		},
	})
}

// printGateways has columns of fixed width and the name last, so that a million
// rows line up without being held in memory.
func (a *admin) printGateways(cmd *cobra.Command, gateways func(yield func(api.Gateway, error) bool)) error {
	const row = "%-44s  %-8s  %-7v  %s\n"
	out := cli.NewLines(cmd.OutOrStdout())
	headed := false
	for g, err := range gateways {
		if err == nil && a.json {
			err = cli.PrintJSON(out, g)
		} else if err == nil && len(g.Keys) > 0 {
			if !headed {
				fmt.Fprintf(out, row, "PUBLIC KEY", "VERSIONS", "WEIGHT", "GATEWAY")
				headed = true
			}
			_, err = fmt.Fprintf(out, row, base64.StdEncoding.EncodeToString(g.Keys[len(g.Keys)-1]), liveVersions(g), g.Weight, cli.Printable(g.Name))
		}
		if err != nil {
			return cmp.Or(err, out.Flush())
		}
	}
	return out.Flush()
}

func liveVersions(g api.Gateway) string {
	switch oldest, newest := int(g.Retired)+1, len(g.Keys); {
	case oldest > newest:
		return "revoked"
	case oldest == newest:
		return fmt.Sprint(newest)
	default:
		return fmt.Sprintf("%d-%d", oldest, newest)
	}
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
			weight, err := roster.ParseWeight(args[1])
			if err != nil {
				return cli.Usage(err)
			}
			return a.do(cmd, api.Command{SetWeight: &api.SetWeight{Name: args[0], Weight: weight}})
		},
	})
}

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/layout"
)

func newValidatorCommand() *cobra.Command {
	return newParent("validator", "Add, list, place and remove validators",
		newValidatorAddCommand(), newValidatorGrowCommand(), newValidatorListCommand(), newValidatorSetCommand(), newValidatorWaitCommand(), newValidatorRemoveCommand())
}

// changeLayout asks first if the command would leave one region that the cluster cannot do without.
func (a *admin) changeLayout(cmd *cobra.Command, confirm *cli.Confirmation, command api.Command) error {
	overview, err := a.overview(cmd)
	if err != nil {
		return err
	}
	if warning := overview.LayoutWarning(command); warning != "" {
		if err := confirm.Ask(cmd.Context(), cmd.ErrOrStderr(), warning); err != nil {
			return err
		}
	}
	return a.do(cmd, command)
}

// tellFolder notes a change of the members in the folder that `weir init` wrote, if the profile is there.
// The cluster has made the change, so a failure here is only reported.
func (a *admin) tellFolder(cmd *cobra.Command, name string, note func(*layout.Folder, string) error) (told bool) {
	if cmd.Flags().Changed("endpoint") { // which may be another cluster's
		return false
	}
	folder, err := layout.Open(a.connection.ProfileDir())
	if errors.Is(err, fs.ErrNotExist) {
		return false
	} else if err == nil && folder.Has(name) {
		err = note(folder, name)
	}
	if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "The folder beside the profile could not be changed to match: %s\n", cli.Printable(err.Error()))
	}
	return err == nil
}

func newValidatorAddCommand() *cobra.Command {
	var (
		a       admin
		confirm cli.Confirmation
		replica bool
		region  string
	)
	cmd := a.with(&cobra.Command{
		Use:   "add NAME HOST:PEER_PORT",
		Short: "List a new validator, or give one a new address",
		Long: `List a validator, whose folder comes from "weir init --add". Once started it catches up,
and only then votes; "weir validator list" shows how far it has come. A validator
that lost its disk needs no command: start it again. A fifth, seventh or ninth
vote may wait for "weir validator grow", and this then says so.`,
		Example: `  weir validator add v4 10.0.0.14:7403
  weir validator add reports 10.0.0.20:7403 --replica`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := config.CheckDialAddress(args[1]); err != nil {
				return cli.Usagef("the peer address: %w", err)
			}
			listing := &api.AddValidator{Name: args[0], Address: args[1], Region: region}
			if cmd.Flags().Changed("replica") {
				listing.Replica = &replica
			}
			if err := a.changeLayout(cmd, &confirm, api.Command{AddValidator: listing}); err != nil {
				return err
			}
			a.tellFolder(cmd, args[0], func(f *layout.Folder, name string) error { return f.Readmit(name, args[1]) })
			return nil
		},
	})
	confirm.Flags(cmd.Flags())
	cmd.Flags().StringVar(&region, "region", "", "the `name` of its region")
	cmd.Flags().BoolVar(&replica, "replica", false, "keep a copy for readers, and never vote; --replica=false makes a listed replica a voter")
	return cmd
}

func newValidatorListCommand() *cobra.Command {
	var a admin
	return a.with(&cobra.Command{
		Use:     "list",
		Short:   "List the validators, their versions, and why any is behind",
		Example: `  weir validator list`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			overview, err := a.overview(cmd)
			if err != nil {
				return err
			}
			if a.json {
				return cli.PrintJSON(cmd.OutOrStdout(), overview.List())
			}
			return overview.PrintValidators(cmd.OutOrStdout())
		},
	})
}

func newValidatorSetCommand() *cobra.Command {
	var (
		a       admin
		confirm cli.Confirmation
		region  string
		none    bool
	)
	cmd := a.with(&cobra.Command{
		Use:     "set NAME --region REGION",
		Short:   "Say which region a validator is in",
		Example: `  weir validator set v1 --region fra`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if region == "" && !none {
				return cli.Usagef("give --region or --no-region")
			}
			return a.changeLayout(cmd, &confirm, api.Command{SetValidator: &api.SetValidator{Name: args[0], Region: region}})
		},
	})
	confirm.Flags(cmd.Flags())
	cmd.Flags().StringVar(&region, "region", "", "the `name` of its region")
	cmd.Flags().BoolVar(&none, "no-region", false, "put it in no region")
	cli.Exclusive(cmd, "region", "no-region")
	return cmd
}

func newValidatorWaitCommand() *cobra.Command {
	var (
		a    admin
		wait time.Duration
	)
	cmd := a.with(&cobra.Command{
		Use:   "wait [NAME|REGION]...",
		Short: "Wait until validators may stop",
		Long: `Wait until the voters that are current would be a majority without those named, or with no name,
without any one. Run it before each step of a rolling restart. The exit code is 3 if the time runs out.`,
		Example: `  weir validator wait v2
  weir validator wait fra --wait 1h`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if wait <= 0 {
				return cli.Usagef("--wait must be above zero")
			}
			if _, err := a.await(cmd, wait, func(o *cli.Overview) error { return o.CheckSpare(args) }); err != nil {
				return err
			}
			result := api.CommandResult{Message: cmp.Or(strings.Join(args, ", "), "any one validator") + " may stop"}
			return a.print(cmd, result, result.Message)
		},
	})
	cmd.Flags().DurationVar(&wait, "wait", 10*time.Minute, "how long to wait")
	return cmd
}

func newValidatorRemoveCommand() *cobra.Command {
	var (
		a       admin
		confirm cli.Confirmation
	)
	cmd := a.with(&cobra.Command{
		Use:   "remove NAME",
		Short: "Take a validator out of the cluster",
		Long: `Take a validator out of the cluster. Stop it once "weir validator list" no longer shows it.
If it stays, "weir status" says whether it waits for "weir validator grow".
It asks first if the rest could no longer survive the loss of a region.`,
		Example: `  weir validator remove v4`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := a.changeLayout(cmd, &confirm, api.Command{RemoveValidator: &api.Named{Name: args[0]}}); err != nil {
				return err
			}
			fmt.Fprintln(cmd.ErrOrStderr(), "If it stays listed, `weir status` says whether it waits for `weir validator grow`.")
			fmt.Fprintf(cmd.ErrOrStderr(), "Take %s out of `peers` and `regions` in every host's %s, which needs no restart.\n", args[0], layout.ConfigFile)
			if !a.tellFolder(cmd, args[0], (*layout.Folder).Remove) {
				fmt.Fprintf(cmd.ErrOrStderr(), "So that it gets no more keys, run `weir init --remove %s` where the cluster was laid out.\n", args[0])
			}
			return nil
		},
	})
	confirm.Flags(cmd.Flags())
	return cmd
}

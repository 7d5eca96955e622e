package main

import (
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/config"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newValidatorCommand() *cobra.Command {
	return newParent("validator", "Add, list and remove validators",
		newValidatorAddCommand(), newValidatorListCommand(), newValidatorRemoveCommand())
}

func newValidatorAddCommand() *cobra.Command {
	var (
		a       admin
		replica bool
	)
	cmd := a.with(&cobra.Command{
		Use:   "add NAME HOST:PEER_PORT",
		Short: "List a new validator, or give one a new address",
		Long: `List a validator, whose folder comes from "weir init --add". Once started it catches up,
and only then votes; "weir validator list" shows how far it has come. A validator
that lost its disk needs no command: start it again.`,
		Example: `  weir validator add v4 10.0.0.14:7403
  weir validator add reports 10.0.0.20:7403 --replica`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := config.CheckDialAddress(args[1]); err != nil {
				return cli.Usagef("the peer address: %w", err)
			}
			listing := &api.AddValidator{Name: args[0], Address: args[1]}
			if cmd.Flags().Changed("replica") {
				listing.Replica = &replica
			}
			return a.do(cmd, api.Command{AddValidator: listing})
		},
	})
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

func newValidatorRemoveCommand() *cobra.Command {
	return naming(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Take a validator out of the cluster",
		Long:    `Take a validator out of the cluster. Stop it once "weir validator list" no longer shows it.`,
		Example: `  weir validator remove v4`,
	}, func(name *api.Named) api.Command { return api.Command{RemoveValidator: name} })
}

package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/base/pause"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/protocol/state"
)

// admin is what the commands that inspect or change a cluster share.
type admin struct {
	connection cli.Connection
	json       bool
}

// with declares the shared flags on a command, and returns it.
func (a *admin) with(cmd *cobra.Command) *cobra.Command {
	a.connection.Flags(cmd.Flags())
	cmd.Flags().BoolVar(&a.json, "json", false, "print JSON")
	return cmd
}

// send carries out a command.
func (a *admin) send(cmd *cobra.Command, command api.Command) (result api.CommandResult, err error) {
	if err := state.Validate(&command); err != nil {
		return result, cli.Usage(err)
	}
	cfg, err := a.connection.Config()
	if err != nil {
		return result, err
	}
	return cli.Command(cmd.Context(), cfg, command, cmd.ErrOrStderr())
}

// do carries out a command and prints the cluster's answer.
func (a *admin) do(cmd *cobra.Command, command api.Command) error {
	result, err := a.send(cmd, command)
	if err != nil {
		return err
	}
	return a.print(cmd, result, result.Message)
}

// print writes value as JSON, or lines of text, whichever was asked for.
func (a *admin) print(cmd *cobra.Command, value any, lines ...string) error {
	if a.json {
		return cli.PrintJSON(cmd.OutOrStdout(), value)
	}
	for _, line := range lines {
		if _, err := fmt.Fprintln(cmd.OutOrStdout(), cli.Printable(line)); err != nil {
			return err
		}
	}
	return nil
}

// overview asks every validator, so that the answer is the best informed one's.
func (a *admin) overview(cmd *cobra.Command) (*cli.Overview, error) {
	cfg, err := a.connection.Config()
	if err != nil {
		return nil, err
	}
	return cli.GatherOverview(cmd.Context(), cfg)
}

// await returns the first overview that passes a check.
func (a *admin) await(cmd *cobra.Command, limit time.Duration, check func(*cli.Overview) error) (*cli.Overview, error) {
	cfg, err := a.connection.Config()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), limit)
	defer cancel()
	return cli.Await(ctx, cfg, cmd.ErrOrStderr(), check)
}

// settings is overview for commands that mean nothing without a log.
func (a *admin) settings(cmd *cobra.Command) (*cli.Overview, error) {
	overview, err := a.overview(cmd)
	if err == nil && overview.LogID == (api.LogID{}) {
		return nil, api.Errorf(api.CatchingUp, "no validator that answered has a log; a new cluster needs `weir found`")
	}
	if err == nil && overview.Short {
		return nil, api.Errorf(api.CatchingUp, "no validator that answered can tell which tokens are valid; `weir status` says why")
	}
	return overview, err
}

// confirmedSettings is settings for a command that shows them. It waits a little for a change that too few validators hold.
func (a *admin) confirmedSettings(cmd *cobra.Command) (*cli.Overview, error) {
	const wait, askEvery = 3 * time.Second, 100 * time.Millisecond
	for began := time.Now(); ; {
		overview, err := a.settings(cmd)
		switch {
		case err != nil || !overview.Unconfirmed:
			return overview, err
		case time.Since(began) > wait:
			return nil, state.ErrCommandsNotHeld
		case !pause.For(cmd.Context(), askEvery):
			return nil, cmd.Context().Err()
		}
	}
}

// naming completes a command that takes one NAME, or none if that is optional, and only sends it on.
func naming(cmd *cobra.Command, command func(*api.Named) api.Command) *cobra.Command {
	var a admin
	if cmd.Args == nil {
		cmd.Args = cobra.ExactArgs(1)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return a.do(cmd, command(&api.Named{Name: strings.Join(args, "")}))
	}
	return a.with(cmd)
}

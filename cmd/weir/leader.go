package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newLeaderCommand() *cobra.Command {
	return newParent("leader", "Move the leadership, or say where it should be", newLeaderPreferCommand(), newLeaderMoveCommand())
}

func newLeaderMoveCommand() *cobra.Command {
	var (
		a    admin
		wait time.Duration
	)
	cmd := a.with(&cobra.Command{
		Use:   "move [NAME]",
		Short: "Hand the leadership to a validator, or to any other",
		Long: `Hand the leadership over, and wait until the new leader takes writes. It keeps the lead whatever
its region, until it fails or "weir leader prefer" is run.`,
		Example: `  weir leader move v2
  weir leader move`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if wait <= 0 {
				return cli.Usagef("--wait must be above zero")
			}
			to := strings.Join(args, "")
			before, err := a.overview(cmd)
			if err != nil {
				return err
			}
			ask := func() error {
				_, err := a.send(cmd, api.Command{MoveLeader: &api.Named{Name: to}})
				return err
			}
			if err := ask(); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), wait)
			defer cancel()
			cmd.SetContext(ctx) // so that asking again ends with the wait
			after, err := a.await(cmd, wait, cli.Moved(before.Leader, to, ask))
			if err != nil {
				return err
			}
			result := api.CommandResult{Message: after.Leader + " leads"}
			return a.print(cmd, result, result.Message)
		},
	})
	cmd.Flags().DurationVar(&wait, "wait", 30*time.Second, "how long to wait for the new leader")
	return cmd
}

func newLeaderPreferCommand() *cobra.Command {
	return naming(&cobra.Command{
		Use:   "prefer REGION[,REGION]...",
		Short: "Say which regions should lead, best first",
		Long: `Keep the leader in the first of these regions that has a healthy voter. With an empty list,
the leader is chosen by its round trip to a majority. "weir status" shows the preference.`,
		Example: `  weir leader prefer fra,ams
  weir leader prefer ""`,
	}, func(list *api.Named) api.Command {
		return api.Command{PreferLeader: &api.PreferLeader{Regions: strings.FieldsFunc(list.Name, func(r rune) bool { return r == ',' })}}
	})
}

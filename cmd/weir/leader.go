package main

import (
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
)

func newLeaderCommand() *cobra.Command {
	var a admin
	return newParent("leader", "Move the leadership", a.with(&cobra.Command{
		Use:   "move [NAME]",
		Short: "Hand the leadership to a validator, or to any other",
		Example: `  weir leader move v2
  weir leader move`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var to api.Named
			if len(args) == 1 {
				to.Name = args[0]
			}
			return a.do(cmd, api.Command{MoveLeader: &to})
		},
	}))
}

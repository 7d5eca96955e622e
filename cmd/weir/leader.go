package main

import (
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
)

func newLeaderCommand() *cobra.Command {
	return newParent("leader", "Move the leadership", naming(&cobra.Command{
		Use:   "move [NAME]",
		Short: "Hand the leadership to a validator, or to any other",
		Example: `  weir leader move v2
  weir leader move`,
		Args: cobra.MaximumNArgs(1),
	}, func(to *api.Named) api.Command { return api.Command{MoveLeader: to} }))
}

package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
)

func newLeaderCommand() *cobra.Command {
	return newParent("leader", "Move the leadership, or say where it should be", newLeaderPreferCommand(), naming(&cobra.Command{
		Use:   "move [NAME]",
		Short: "Hand the leadership to a validator, or to any other",
		Example: `  weir leader move v2
  weir leader move`,
		Args: cobra.MaximumNArgs(1),
	}, func(to *api.Named) api.Command { return api.Command{MoveLeader: to} }))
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

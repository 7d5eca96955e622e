package main

import (
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newGatewaySpellingCommand() *cobra.Command {
	var a admin
	return a.with(&cobra.Command{
		Use:   "spelling NAME SPELLING",
		Short: "Declare how a gateway spells its references",
		Long: `Declare the one spelling in which a gateway's outboxes take references. It is usual, any,
or some of capital-uuids, bare-uuids, braced-uuids and small-ulids, with commas between.
A gateway with the usual spelling needs no declaration.

Declare it before the gateway's first transfer. An ID follows from the very text, so outboxes
look up the other spellings of each name that was created before, or within ten minutes.
"weir gateway list NAME --json" shows what is declared.`,
		Example: `  weir gateway spelling shop-17 capital-uuids`,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			spelling, err := api.ParseSpelling(args[1])
			if err != nil {
				return cli.Usage(err)
			}
			return a.do(cmd, api.Command{SetSpelling: &api.SetSpelling{Name: args[0], Spelling: spelling.Stated()}})
		},
	})
}

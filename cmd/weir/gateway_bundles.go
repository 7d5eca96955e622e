package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newGatewayBundlesCommand() *cobra.Command {
	var a admin
	return a.with(&cobra.Command{
		Use:   "bundles NAME on|off",
		Short: "Let a gateway sign many records at once",
		Long: `Allow a gateway to sign bundles, or stop that. A bundle is many records under one signature,
which commit whole or not at all. They take less than half the disk, and spare the
gateway nearly all of its signing. Its outboxes and clients begin to bundle by themselves.

A reader that checks signatures must know bundles first, since a bundled record does not
verify singly. Those that are in the log stay there when you turn bundles off.
"weir gateway list NAME --json" shows the setting.`,
		Example: `  weir gateway bundles wallet on`,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if args[1] != "on" && args[1] != "off" {
				return cli.Usage(fmt.Errorf("bundles can be on or off, not %.40q", args[1]))
			}
			return a.do(cmd, api.Command{SetBundles: &api.SetBundles{Name: args[0], Allowed: args[1] == "on"}})
		},
	})
}

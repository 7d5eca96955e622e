package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newGatewayDeadlineCommand() *cobra.Command {
	var a admin
	return a.with(&cobra.Command{
		Use:   "deadline NAME... TIME|off",
		Short: "Have a gateway's payments expire unless they are ordered in time",
		Long: `Give a gateway a deadline of 1s to 24h, or take it away. It counts from the time in each
write's ID, and also applies to what is already waiting. An overdue payment is never ordered.
Its sender hears "expired", which is a certain no, and costs none of the gateway's share.

The gateway's outboxes then send the newest payments first, in no fixed order. So give
payments that can wait a gateway of their own. Upgrade its outboxes and clients first.
"weir gateway list NAME --json" shows the setting.`,
		Example: `  weir gateway deadline bank-instant 10s
  weir gateway deadline bank-instant off`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			names, given := args[:len(args)-1], args[len(args)-1]
			length, err := time.ParseDuration(given)
			if given != "off" && (err != nil || length < api.ShortestDeadline || length > api.LongestDeadline) {
				return cli.Usagef("a deadline is off, or a time from 1s to 24h with its unit, and not %.40q", given)
			}
			return a.do(cmd, api.Command{SetDeadline: &api.SetDeadline{Names: names, MS: uint32(length.Milliseconds())}})
		},
	})
}

package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newForgetOutboxCommand() *cobra.Command {
	var a admin
	return a.with(&cobra.Command{
		Use:   "forget-outbox NAME OUTBOX",
		Short: "Drop the last report of an outbox that is gone for good",
		Long: `Drop the last report of an outbox that is gone for good. Until then the status goes on
showing the writes that waited there. "weir status --gateway NAME" gives each outbox's number.`,
		Example: "  weir gateway forget-outbox shop-17 2841907733",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			source, err := strconv.ParseUint(args[1], 10, 32)
			if err != nil {
				return cli.Usage(fmt.Errorf("%q is not the number of an outbox, as \"weir status --gateway %s\" gives it", args[1], args[0]))
			}
			return a.connection.Use(func(c *client.Client) error {
				left, err := c.ForgetOutbox(cmd.Context(), args[0], uint32(source))
				if err != nil {
					return err
				}
				return a.print(cmd, left, fmt.Sprintf("The last report of outbox %d is forgotten.", source))
			})
		},
	})
}

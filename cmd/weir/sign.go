package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/bulk"
)

func newSignCommand() *cobra.Command {
	var writer writerFlags
	cmd := &cobra.Command{
		Use:   "sign [TEXT]",
		Short: "Print a signed write, to send with curl",
		Long: `Print the JSON body of one signed write, without sending it. The payload is TEXT, or
the whole of a file, which may be standard input but no pipe. Sending the same body twice writes it once.`,
		Example: `  weir sign hello | curl -H 'Content-Type: application/json' -d @- http://127.0.0.1:7401/v1/write
  weir sign --key shop-17.key --log-id 5f0c6a52-3c1e-4b7e-9a41-0d8a2f6c7e19 --file transfer.bin`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := writer.parseID()
			if err != nil {
				return err
			}
			key, err := writer.signing.Key(&writer.connection)
			if err != nil {
				return err
			}
			input, name, err := writer.openInput(cmd, args)
			if err != nil {
				return err
			}
			defer input.Close()
			var payload []byte
			if err := bulk.CheckWhole(input); err != nil {
				return cli.Usagef("%s: %w", name, err)
			} else if !writer.void {
				if payload, err = bulk.ReadWhole(input); err != nil {
					return cli.Usagef("%s: %w", name, err)
				}
			}
			log, err := writer.connection.LogID()
			if err != nil {
				return err
			}
			if writer.void {
				return cli.PrintJSON(cmd.OutOrStdout(), key.SignVoid(log, id))
			}
			return cli.PrintJSON(cmd.OutOrStdout(), key.Sign(log, cmp.Or(id, client.NewID()), payload))
		},
	}
	writer.declare(cmd, "the write's `UUID` (default a new one)")
	return cmd
}

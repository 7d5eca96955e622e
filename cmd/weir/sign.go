package main

import (
	"cmp"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
	"github.com/weirlog/weir/internal/operator/cli/bulk"
)

func newSignCommand() *cobra.Command {
	var (
		writer writerFlags
		logID  string
	)
	cmd := &cobra.Command{
		Use:   "sign [TEXT]",
		Short: "Print a signed write, to send with curl",
		Long: `Print the JSON body of one signed write, without sending it. The payload is TEXT, or
the whole of a file or of standard input. Sending the same body twice writes it once.`,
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
			if !writer.void {
				if payload, err = bulk.ReadWhole(input); err != nil {
					return cli.Usagef("%s: %w", name, err)
				}
			}
			log, err := logToSignFor(cmd, &writer.connection, logID)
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
	cmd.Flags().StringVar(&logID, "log-id", "", "sign for the log with this `UUID`, without asking the cluster")
	return cmd
}

func logToSignFor(cmd *cobra.Command, connection *cli.Connection, given string) (log api.LogID, err error) {
	if given != "" {
		if log, err = uuid.Parse(given); err != nil {
			return log, cli.Usagef("--log-id is not a UUID; `weir status` shows the log's")
		}
		return log, nil
	}
	err = connection.Use(func(c *client.Client) error {
		info, err := cli.InPresentEpoch(c, func() (api.Info, error) { return c.Identity(cmd.Context()) })
		log = info.LogID
		return err
	})
	return log, err
}

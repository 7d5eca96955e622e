package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/internal/operator/cli"
)

func newTailCommand() *cobra.Command {
	var reader readerFlags
	var worker workerFlags
	cmd := &cobra.Command{
		Use:   "tail",
		Short: "Print records as they commit",
		Long: `Print records as they commit, until Ctrl-C. When a validator fails, the tail goes on
at another from the same position, so no record is missed or repeated.

To resume later, give --cursor the cursor that --json printed with the last record.
The tail stops if a new epoch, as after a restore, has undone a record that was read.

With --key it needs no token, and prints only that gateway's records.

With --consumer, the cluster keeps the tail's place. The tail waits until no other worker
holds its shard, and after a crash may print the last second's records again. After a restore
or a forced recovery, it needs the new --epoch. A record counts as handled once its file has been
synced, or the pipe's reader has come back for more.

` + cli.TimesHelp + `
With a range, the tail starts at its first record. It takes no --until, since a record of
any time may yet commit.`,
		Example: `  weir tail
  weir tail --last 10
  weir tail --consumer settlement --shard 3
  weir tail --gateway shop-17 --since 2030-01-31
  weir tail --key shop-17.key
  weir tail --json --cursor "$(tail -1 read.ndjson | jq -r .cursor)"`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !reader.filter.Until.IsZero() {
				return cli.Usagef("a tail never ends, so it takes no --until; `weir read` prints a range as far as the log reaches")
			}
			if err := worker.check(cmd); err != nil {
				return err
			}
			ctx := cmd.Context()
			warning := rate.Sometimes{Interval: 5 * time.Second}
			reader.connection.OnFailure = func(err error) {
				warning.Do(func() { cmd.PrintErrln("trying another validator:", cli.Printable(err.Error())) })
			}
			err := reader.print(cmd, func(c *client.Client, printer *cli.RecordPrinter) (err error) {
				if worker.worker.Consumer != "" {
					worker.worker.Epoch = reader.start.Epoch
					return worker.consume(cmd, c, printer)
				}
				source, err := reader.source(c)
				if err != nil {
					return err
				}
				query := reader.start
				if !cmd.Flags().Changed("from") && query.Cursor.IsZero() && !reader.filter.HasRange() {
					if reader.signing.NamesKey() {
						query, err = cli.AfterOwnEnd(ctx, c, source)
					} else {
						query, err = cli.BeforeEnd(ctx, c.Read, reader.last)
					}
					if err != nil {
						return err
					}
				}
				query.Filter = reader.filter
				printer.Mend(nil, cmd.ErrOrStderr())
				return cli.Follow(ctx, c, source, query, reader.rewind, reader.limit, cmd.ErrOrStderr(), printer.PrintUntil(ctx))
			})
			if errors.Is(err, context.Canceled) {
				return nil // the only way for a tail to end
			}
			return err
		},
	}
	reader.declare(cmd, "the next to commit")
	cmd.Flags().Lookup("until").Hidden = true
	worker.declare(cmd)
	cli.Exclusive(cmd, "consumer", "key")
	cli.Exclusive(cmd, "consumer", "key-version")
	return cmd
}
